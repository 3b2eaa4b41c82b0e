# A snapshot that nobody declares is not counted as a lost disk (open)

**Found by.** The developer who mended [the bar](bar-beside-a-restored-machine.md).

**Showed.** That bug's steps, with the very same files put back in place of copies, and no `keys/restored`. The ledger opens without a confirmed ballot. A copy that does not keep files' times is as invisible, if it overwrites the old files in place or is of a backup from before version 3.1. So is a restore of every replica, which is taken for a move.

**Cause.** The machine is then exactly as it would be had it been switched off when the snapshot was taken, and in that case the ledger must open.

**Fix.** None can be made from the replicas' own disks. [The options](../restored-machines.md) all rest on the keeper's word, which the runbook asks for, or on a witness outside.

**Cost.** Confirmed writes are lost. Only a node or a receipt that holds a later checkpoint shows it.

**Test.** `STRICT=1 go test ./internal/node/ledger/handover -run TestBugASnapshotThatNobodyDeclaresIsNotCounted` fails, as expected.

## Two more ways

An independent test of the runbook found both, and lost six ballots and a payment in each.

- **A replica goes back to the folders that it was moved from.** They are the originals, as in the test above, so the disks cannot tell. The runbook did not ask for a mark there, and now does.
- **A restored machine first starts on version 3.0,** which came back with its backup. That version ignores the mark and calls itself sound. Its writes also take the backup's dates off files that have no `ORIGIN`, so 3.1 later sees no copy. `TestBugARestoredMachineThatFirstRanVersion3IsNotCounted` shows the second half.
  A gate in edition 4 could count a peer of 3.0 as blank, and a folder in edition 4 with no `ORIGIN` could get the mark. Neither was tried, for want of time to test upgrades. The second would also mark a sound replica that was upgraded late.
