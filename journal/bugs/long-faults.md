# Two simulated runs with long faults break promise 4

**Open.** No fix has been tried.

**Showed.** [A review](review-rules.md) ran the simulation with every fault four times as long. Seed 20346, which it also names, now passes, though nobody set out to mend it.

**Cause.** In seed 10482 a lone replica outlives every gateway and member. It cannot tell that from being cut off, so the poll fails as `LedgerUnavailable` and blames nobody.
In seed 20233 a poll fails 0.17 s after its limit, following an election.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugLongFaults`, which is expected to fail.
