# Three simulated runs with long faults fail the checker

**Open.** No fix has been tried.

**Showed.** [A review](review-rules.md) ran the simulation with every fault four times as long.

**Cause.** In seed 10482 a lone replica outlives every gateway and member. It cannot tell that from being cut off, so the poll fails as `LedgerUnavailable` and blames nobody.
In seed 20233 a poll fails 0.17 s after its limit, following an election.
In seed 20346 a member that a replica has lied to keeps its seat for over a minute after the poll's end, since its pauses grow that long.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugLongFaults`, which is expected to fail.
