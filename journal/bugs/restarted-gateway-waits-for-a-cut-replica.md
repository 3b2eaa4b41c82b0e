# A gateway that restarts waits 2 s for a replica that is cut off (open)

**Showed.** In seed 9092747 of the simulation. All four gateways came back empty half a second before a close, while the leader was cut off. They opened the poll after 2.2 s, however long the cut lasted.
The poll had too few ballots, and its failure was seen 0.9 s past promise 4's limit. No ballot that was owed a receipt was lost. The build from before the last session fails the seed too.

**Found by** the last 200,000 schedules.

**Cause,** from the trace and by reading. A gateway that starts asks every replica for the time, and waits for all of them for up to 2 s before it opens a poll.

**Fix.** None was tried: it was seen after the last change to the product. The wait could end once enough replicas agree.

**Cost.** None.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugGatewaysThatRestartWhileAReplicaIsCutOff`, which is expected to fail.
