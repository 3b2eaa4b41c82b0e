# A replica waits 3 s at its gate for a peer that has just failed (open)

**Showed.** In the simulation, once it timed every stay at the gate: about two schedules in 10,000, such as seed 34001549. A replica returned, and another failed within a few round trips.
The first stayed shut for 3 to 4 s. Where it was needed for a quorum, the ledger stood still for that long.

**Cause.** It copies the log from one peer, and blobs from all that have answered it. If one of those fails meanwhile, the gate begins again only after 3 s with no progress.

**Fix.** Open. The gate could give up on a peer that is silent for 0.7 s, as an election does. But a chunk of the log that is slow to arrive keeps the pings behind it, so on a slow link the gate would begin
again for ever. That is worse than 3 s. To heed a closed connection would help only after a kill, and a copy of blobs cannot be called off.

**Cost.** None so far. The simulation bounds such a stay at 5 s. The checker still takes the replica for a voter, so a schedule fails if this breaks a promise.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugAPeerThatFailsKeeps`, which is expected to fail.
