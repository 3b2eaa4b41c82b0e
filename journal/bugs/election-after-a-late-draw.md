# An election takes the key window of a late draw

**Showed.** In the simulation, seed 2000528 with long faults. An outage put a draw off until 1.6 s before the close, and then the leader was paused. The poll failed as `LedgerUnavailable`, with every member live and a quorum throughout its key window. Promise 4 says that it must get through.

**Cause.** An election takes a second, a key another at 80 ms round trips, and the close does not move.

**Fix.** From edition 2, a poll whose draw an outage has put off is not drawn in the last 2.5 s before its close. The ledger no longer seats a committee that it may not be able to serve.
The poll fails undrawn at its close, names nobody, and is refunded.

**Cost.** This saves no poll, since none could be saved: the close is the organiser's. A few that would have had a key, and a second or so for voting, now fail too.
In 4,000 seeds with long faults, four broke the promise without the rule and none with it. Of their 5,018 polls 3,898 were complete without it, and 3,897 with it.
In `outage.txt` the draw that blames nobody is now 3 s before the close, and not one.

**Test.** `go test ./internal/lab/sim ./internal/protocol/rules -run 'TestBugAnElectionTakes|TestAnOutageLeavesAPollUndrawn'`
