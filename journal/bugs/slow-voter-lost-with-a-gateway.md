# A voter who is slow, or has left, is lost with their gateway

**Open.**

**Showed.** In [the review of tickets](review-casting.md). A gateway says "in line" near the close, and dies. A voter who has left, or who reaches a second gateway after the seal, is not counted. The result warns.

**Cause.** Only the dead gateway and the voter have the ballot, and the seal waits as little as 2.8 s for its ticket. The test shows the slow voter. `TestBugAResultDoesNotSayThatAGatewayDiedWithItsLine` stages the one who left, and demands only the warning.

**Fix tried.** [Tickets](gateway-lost-its-line.md), which save a voter who stays and is quick enough. A longer wait makes [the seal overdue](seal-overdue-for-tickets.md), and does nothing for one who has left.

**Test.** `STRICT=1 go test ./internal/node/ledger/holds -run TestBugTheSealDoesNotWaitForASlowVotersTicket`, which is expected to fail.
