# A gateway that had been out of reach blamed live members

**Showed.** Once the checker [looked at whom `CommitteeUnreachable` names](review-excuses.md), in the simulation. A poll's only gateway was cut off until just before the close. The poll failed naming all four members, none of which had had a fault.

**Cause.** A release names the members that have no stream to the gateway. Those had not yet had the time to dial it. A report waited for that only after a restart, and a release never did.

**Fix.** A gateway names nobody, and makes no report, unless the replicas have been answering its heartbeats for the last 3 s (`line.Contact`). Such a poll fails as `TooFewBallots`.

**Cost.** A member is out of reach only if every release names it. So a gateway that was away just before a close now clears a dead committee of that one poll, where it used to agree with the others.

**Test.** `go test ./internal/lab/sim -run TestAGatewayThatWasAway`, and `go test ./internal/node/gateway/line -run TestAGatewayThatWasOutOfReach`.
