# A snapshot that nobody declares is not counted as a lost disk (open)

**Found by.** The developer who mended [the bar](bar-beside-a-restored-machine.md).

**Showed.** That bug's steps, with the very same files put back in place of copies, and no `keys/restored`. The ledger opens without a confirmed ballot. A copy that does not keep files' times is as invisible, if it overwrites the old files in place or is of a backup from before version 3.1. So is a restore of every replica, which is taken for a move.

**Cause.** The machine is then exactly as it would be had it been switched off when the snapshot was taken, and in that case the ledger must open.

**Fix.** None can be made from the replicas' own disks. [The options](../restored-machines.md) all rest on the keeper's word, which the runbook asks for, or on a witness outside.

**Cost.** Confirmed writes are lost. Only a node or a receipt that holds a later checkpoint shows it.

**Test.** `STRICT=1 go test ./internal/node/ledger/handover -run TestBugASnapshotThatNobodyDeclaresIsNotCounted` fails, as expected.
