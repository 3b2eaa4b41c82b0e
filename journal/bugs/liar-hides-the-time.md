# A liar and a replica that is down keep a restarted gateway from learning the time

**Open.**

**Showed.** In the simulation, harsh seeds 51001647 and 51004398. Of three replicas one was cut off, and another told a false time. A gateway that had restarted at the close opened its poll 4 and 6 s late, when the liar happened to tell the truth. It held the seal meanwhile, so the polls ended late.

**Found by** [the fourth review](review-4-ledger.md).

**Cause.** A gateway serves only once k replicas agree on the time, and here k is two.

**Why no fix.** On one replica's word it could call voters late who are in time. On its own clock it could too, which is why it asks. And that liar is needed for a quorum, so it [can stop the network](../../SECURITY.md#who-must-collude) anyway.
Bar it, and bring the other back.

**Cost.** None, since nothing has changed.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugALiarAndACut`, which is expected to fail.
