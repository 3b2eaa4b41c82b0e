# A replica whose disk had just hung kept a new poll shut for 5 s

**Showed.** In the simulation, with more faults than are drawn. A replica's disk hung just before a poll had its key. Voters who came in the next 4 s were not put in line, and when their gateways then failed they were lost, though owed a receipt.

**Cause.** Such a replica passes its probes for 5 s, and keeps a question on a poll that it has not applied. A gateway that asked it for the new poll counted on it for all that time. So did a member, which fetches the key at its first batch.

**Fix.** Both ask a second replica as well after 1 s, as they do with [batches](hung-leader-holds-batches.md).

**Cost.** A fetch that takes over a second is made twice, unless all the replicas are slow.

**Test.** `go test ./internal/node/gateway -run TestAPollIsFetchedPast`, and `go test ./internal/lab/sim -run TestAReplicaThatHasJustStoppedApplying`. Both fail without the fix.
The member's part is tested only in the simulation's copy, which fails without it too.
