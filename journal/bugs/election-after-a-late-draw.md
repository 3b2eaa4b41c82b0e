# An election takes the key window of a late draw

**Open.**

**Showed.** In the simulation, seed 2000528 with long faults. An outage put a draw off until 1.6 s before the close, and then the leader was paused. The poll failed as `LedgerUnavailable`, with every member live and a quorum throughout its key window. Promise 4 says that it must get through.

**Cause.** An election takes a second, a key another at 80 ms round trips, and the close does not move.

**Fix tried.** None. The checker and the promise had been changed to excuse it, and that is undone. The ledger could decline to draw so late, but that would only fail the poll sooner, and with it some that now succeed.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugAnElectionTakes`, which is expected to fail.
