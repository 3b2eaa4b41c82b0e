# A bad sector in a box's index or stamp stopped it for good

**Found by.** An independent test of the core.

**Showed.** The box stopped 40 times and on. With another keeper off, 300 receipts got no tally.

**Cause.** Only bytes that were read and found wrong counted as damage. A read that failed was tried again for ever.

**Fix.** Any error of the index has it rebuilt, but for a want of descriptors. A stamp, an old batch or a segment that the disk will not open, read or describe counts as damaged.

**Test.** `TestAnUnreadableFileThatHasNoBallotCostsNothing`, `TestABadSectorInTheIndexHasItRebuilt`

**Cost.** A passing error of the disk can cost a rebuilding.
