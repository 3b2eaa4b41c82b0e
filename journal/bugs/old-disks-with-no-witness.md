# Old disks open without confirmed writes if no witness is up

**Found by.** The developer of [the witnesses](../witnesses.md), who stated it as a limit. An independent review of version 4.0 counted it as a bug.

**Showed.** On simulated time a ballot gets its receipt, every node is killed, and each replica is given its disk from before that. With the only gateway off, the ledger opens without the ballot.

**Cause.** Nobody has marked the disks, so the replicas look as if they had been switched off earlier. Only a gateway can tell, and they wait for one only briefly. [SECURITY.md](../../SECURITY.md#old-disks) has the other cases.

**Open.** No further fix has been tried. A longer wait would let one dead gateway stop the network, and it takes the ledger to drop one.

**Test.** `TestBugOldDisksOpenWithoutAConfirmedBallotIfNoWitnessIsUp`, which is expected to fail.
