# A handover took a box of version 3.1 for level, though it had no dealings

**Found by.** [The review of work at the boxes](../review-of-work-at-the-boxes.md). No release had it.

**Showed.** In edition 5, a newcomer's box that ran apart gave the status of version 3.1, and the handover was ready to finish. A stand-in gave that status; no real box of 3.1 was run.

**Cause.** Such a box passes over `Worked` leaves, and so lacks nothing that it knows of. But a newcomer counts as a holder of all earlier work, so the leaver
would have erased a copy that nobody had taken over. With Q copies worn down, one more lost disk could cost an open poll its key.

**Fix.** From edition 5 a replica does not call such a box level, and says to upgrade it. The box then [reads the work that it passed over](../work-in-the-store.md).

**Cost.** A keeper who stays must upgrade their boxes before a handover, too.

**Test.** `TestAHandoverDoesNotTakeABoxThatKeepsNoWorkForLevel`.
