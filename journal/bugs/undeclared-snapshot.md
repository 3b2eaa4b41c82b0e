# A snapshot that nobody declares is not counted as a lost disk

**Found by.** The developer who mended [the bar](bar-beside-a-restored-machine.md).

**Showed.** That bug's steps, with the very same files put back in place of copies, and no `keys/restored`. The ledger opens without a confirmed ballot. A copy that does not keep files' times is as invisible, if it overwrites the old files in place or is of a backup from before version 3.1. So is a restore of every replica, which is taken for a move.

**Cause.** The machine is then exactly as it would be had it been switched off when the snapshot was taken, and in that case the ledger must open.

**Fix.** None can be made from the replicas' own disks. [The options](../restored-machines.md) all rest on the keeper's word, which the runbook asks for, or on a witness outside. Version 4 makes [the gateways such witnesses](../witnesses.md). The rest of this file is of version 3.1.

**Cost.** Confirmed writes are lost. Only a node or a receipt that holds a later checkpoint shows it.

**Test.** `TestASnapshotThatNobodyDeclaresKeepsTheLedgerClosed`, `TestARestoreOfEveryReplicaKeepsTheLedgerClosed`.

## Two more ways

An independent test of the runbook found both, and lost six ballots and a payment in each.

- **A replica goes back to the folders that it was moved from.** They are the originals, as in the test above, so the disks cannot tell. The runbook did not ask for a mark there, and now does.
- **A restored machine first starts on version 3.0,** which came back with its backup. That version ignores the mark and calls itself sound. Its writes also take the backup's dates off files that have no `ORIGIN`, so 3.1 later sees no copy. `TestARestoredMachineThatFirstRanVersion30KeepsTheLedgerClosed` has the second half.

## What was tried against version 3.0

Each build ran on real processes. "Restored" is that test's script: at 2 of 3 with a bar and no mark, or at 3 of 4 with a bar, a blank disk and the keeper's mark. "Late" has a sound replica that was left on 3.0, beside one lost disk.

| Option | Restored | Late |
|---|---|---|
| No change | Marked, it lost the writes in 1 run of 1 | Beside a blank disk, the others opened before its upgrade in 2 of 3 |
| In edition 4, a gate counts every peer of 3.0 as blank | Marked, it stayed closed in 1 of 1 | They opened only after its upgrade, in 1 of 1, as they must by that rule. So it closes a ledger within its allowance |
| **The same, but only while under Q are upgraded and not barred** (chosen) | Marked, it stayed closed in 3 of 3. Unmarked, it lost the writes in 1 of 1 | Beside a blank disk they opened before its upgrade in 2 of 2. Beside a bar they opened after it, once at each size |
| Mark folders with no `ORIGIN` if the floor alone is still dated back | Unmarked, it lost the writes in 1 of 1. The guess was wrong: 3.0 rewrites the floor at every start | Not tried alone |
| Mark all folders with no `ORIGIN` | Unmarked, it stayed closed in 1 of 1 | Beside a bar the ledger stayed closed after the upgrade, in 1 of 1 |

Three more were not built:

- To mark only folders whose log is in edition 4 would not spare the late replica, which copies that log just as the restored one does.
- A gate could refuse to answer 3.0, which might then leave the date on `PROMISES`. But a poll does not show its sender's version.
- The files' times of change could be compared with the ledger time of the floor's entry. That needs the log, which is opened only after the check. It is the likeliest to work.

The chosen rule holds only where too few could sign anyway. It needs no new field: version 3.1 always sets a status's `applied`, and in edition 4 puts its floor there, so a blank replica learns the edition from a peer.

**What 3.1 left open.** An unmarked machine. By reading, also a marked one while it runs 3.0 beside Q upgraded replicas, as when the lost signer is replaced and not barred, or if every peer in edition 4 is itself a copy or short of its floor.

An independent test of the partial fix lost the writes though the machine was marked, in 2 runs of 2, when the lost signer was replaced and not barred.
