# Four ways of restoring a machine left no mark

**Found by.** An independent test of the operator's tools.

**Showed.** Each gave [a result with 3 of 9 ballots](bar-beside-a-restored-machine.md) again: a start between the copying of the two folders; a second copying of `keys`, which took the mark with it; `cp -a` over the old files; and a backup of version 3.0. The other way round, a reset's safe copy of `data` had a true floor marked.

**Cause.** One note in `data` held the births of both folders, and took any copy for the original at the next start. Only births were compared.

**Fix.** Each folder has its own note, and one that is a copy stays so until the replica has signed the latest log. A file that was changed later than it was written counts as a copy too, which needs no note.

**Cost.** A `chown -R` [can look like a move](chown-counts-as-a-restore.md). A copy that keeps neither births apart nor times, such as a plain `cp` over the old files, [must still be declared](undeclared-snapshot.md).

**Test.** `TestEveryWayOfCopyingAMachineBackIsSeen`
