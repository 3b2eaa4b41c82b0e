# A copy of newly founded folders passed for a sound disk

**Found by.** An independent test of the keepers' tools, on real processes.

**Showed.** Beside a laggard and a barred replica, a machine was replaced with a `cp -r` of its folders as the founding left them. The ledger opened with 3 of 9 receipted ballots.

**Cause.** A folder noted its origin only at its first run. Before that, a copy that kept no times had nothing to differ from.

**Fix.** The founding notes it, and so does a handover that stamps its newcomers.

**Cost.** None at [a first opening](founding-copies-never-opened.md). If most of a handover's replicas are new, and their folders are copied after `handover join`, their keepers must delete the marks, as they had to after `cp -a`.

**Test.** `TestACopyOfNewlyFoundedFoldersIsSeenWithoutTheirTimes`
