# Old data beside a true floor counted as a sound disk

**Found by.** An independent test of the runbook.

**Showed.** At 2 of 3, A and B confirmed six ballots and a payment while C was down. A was replaced from its offline keys, and B's `data` alone was put back from a backup. B stayed closed, but A and C served without those writes, in 3 runs of 3.

**Cause.** Each gate held the best log only to its own floor. That keeps the ledger closed if all Q signers still have their floors, but A had lost its own. A and C counted one blank disk.

**Fix.** A replica whose log is short of its floor reports the floor's entry, and the others count it as blank while the best log is short of that too. The entry goes in the status's `applied`, which only copies set before, and which version 3.0 ignores.
To call every such replica blank would be simpler, but would close a ledger in which another has the whole log. To wait for any one floor would let a liar keep it closed. Neither was run.

**Cost.** Such a ledger now waits for a reset.

**Test.** `TestAnEmptyDiskBesideOldDataWithATrueFloorKeepsTheLedgerClosed`.

**What 3.1 left open.** An independent test of the fix lost the payment in 7 runs of 7 in which A or B ran version 3.0, which neither reports its floor nor heeds another's. In the first case nobody can know. In the second, C would have to wait on one replica's word, as above. Version 4 [takes a replica of 3.0 for down](../witnesses.md#version-30), and `TestAReplicaOfVersion30CountsAsUnheard` has the second case. With faults within the allowance, all 101 ledgers of that test reopened whole.
