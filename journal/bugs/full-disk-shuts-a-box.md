# A full or read-only disk shut a box to reads

**Found by.** An independent test of the core. The read-only disk was a lead of its report.

**Showed.** Something else filled a box's disk, and another box was off. A poll with 10 receipts failed, and an earlier one could not be audited, though every ballot was sound.

**Cause.** Opening the index writes to it, and any failed write closed the store. The earlier mend had tested a disk that only claimed to be full.

**Fix.** [A failed write stops only writes](../a-box-that-cannot-write.md). A box that has been handed over now opens its folder again after a failure, as the others do.

**Test.** `TestABoxThatCannotWriteGivesBallotsAndTotals`, `TestADiskThatTakesNoWritesStillGivesEveryBallot`, `TestTheIndexGoesOnFromWhicheverWriteFails`

**Cost.** Up to 256 MiB of memory while the disk takes no writes.
