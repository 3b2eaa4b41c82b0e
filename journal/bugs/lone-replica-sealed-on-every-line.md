# A lone replica that was cut off sealed a poll on every line

**Showed.** In a network of one replica, the gateways were out of touch for a moment, and the replica was cut off just afterwards, until after the close.
It sealed the poll, and 37 of 40 ballots that were owed a receipt got none.

**Cause.** Such a replica takes a call from anybody as a sign that a gateway's silence is not its own cut. One call, from before its cut, vouched for all the silence after it.

**Fix.** Witnesses are kept for each poll, and only a call after that poll's close counts. A lapse that was signed for another poll is not used without one.

**Cost.** None beyond the [wait for tickets](gateway-lost-its-line.md), which is longer than the second that this takes.

**Test.** `go test ./internal/lab/sim -run TestALoneReplicaThatIsCutOffStillSealsOnEveryLine`. It has a second, longer cut, so that the wait for tickets cannot hide the bug.
