# A replica that restarts forgets which voters are missing

**Mended, unless all restart.**

**Showed.** In the core, and then in the simulation and on real replicas. A gateway [names a voter](slow-voter-lost-with-a-gateway.md), gives a ticket, and dies at the close. A replica restarts in the next seconds.
It proposed the seal once the 3.4 s for tickets were over, though its peers would wait 15 s. A voter who needed that long to reach another gateway was lost. They were not told "in line", and the result had the warning.

**Found by** [the third review of the gateway](review-3-gateway.md).

**Cause.** Names are kept in memory only, the gateway that gave them is dead, and any one replica may seal.

**Fix.** With its lapses, a replica tells its peers in which polls it misses a named voter. A replica heeds that if it has restarted, stood still or lacked a leader since the naming began, and proposes nothing until they have had 0.5 s to say so.
One that was there throughout heeds nobody, so a peer that lags cannot hold its seal.

**Cost.** A field in that message, which older builds ignore. After an election near a close, one replica that lies or lags can hold the seal of a poll whose gateway has failed, for the 15 s that any missing voter has. A liar could already stop the ledger.

**What is left.** If every replica that had the name restarts, or is out of reach, nobody knows. To wait all the same would make the seal 11 s overdue after every outage of all nodes.
To log the names would put a write before each "in line", which must be given while the ledger is out.

**Test.** `TestBugAReplicaThatRestartsForgetsWhoIsMissing` in `ledger/holds`, `TestAReplicaThatWasAwayAtTheCloseLosesNoSlowVoter` in `lab/sim`, and `TestARestartedReplicaIsToldOfAMissingVoter` in `ledger`. All three fail without the fix.
`TestBugReplicasThatAllRestartForgetWhoIsMissing` is expected to fail.

**Gone with version 2's holds.** [These tests](../old-path-tests-ledger.md) guard against the same harm.
