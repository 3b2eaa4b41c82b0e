# A copy of newly founded folders passed for a sound disk

**Found by.** An independent test of the keepers' tools, on real processes.

**Showed.** Beside a laggard and a barred replica, a machine was replaced with a `cp -r` of its folders as the founding left them. The ledger opened with 3 of 9 receipted ballots.

**Cause.** A folder noted its origin only at its first run. Before that, a copy that kept no times had nothing to differ from.

**Fix.** The founding notes it, and so does a handover that stamps its newcomers.

**Cost.** None at [a first opening](founding-copies-never-opened.md). A handover to copied folders [closed the ledger](copied-newcomers-close-the-ledger.md), until that was mended too.

**Test.** `TestACopyOfNewlyFoundedFoldersIsSeenWithoutTheirTimes`
