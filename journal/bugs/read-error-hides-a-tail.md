# A passing read error after a crash hid a box's ballots

**Found by.** An independent test of the mends on disks.

**Showed.** Both signers of 10 ballots were killed, and reads of their segments gave EIO for 4 s at the start. They lacked the ballots until another restart, and the poll failed.

**Cause.** A tail that could not be read was tried again only when the store was next opened.

**Fix.** The store notes the first offset that failed. Until it is level, each tidying reads one byte there, and indexes the tail again if that works.

**Cost.** One failed read at each tidying, for each such segment. A first sector that stayed bad hid what lay beyond it, until [a later mend](bad-sector-hides-what-follows.md).

**Test.** `TestATailIsReadAgainOnceItsReadErrorHasPassed`.
