# An audit through gateways that had been dropped could not get the ballots

**Showed.** The keepers added two gateways and dropped the two that a poll had begun with, which ran on, as the runbook says. Through those, the poll's audit was `unavailable` and its archive lacked the ballots, with every node up.

**Found by** the fourth session's tester of operations.

**Cause.** Members hang up on a dropped gateway when its last poll ends. It still serves everything else, and the client asked only the gateways that it was given.

**Fix.** If those cannot give a batch, and the keepers' latest settings leave one of them out, the client asks the others in those settings. Ballots are checked against the log, whoever sends them. The console's archives go the same way.

**Cost.** An audit that cannot get a batch reads the settings, at most once in 15 s, and may then call gateways that its user did not name. If all that were named have stopped, the user must still name another.

**Test.** `go test ./audit -run TestAnAuditThroughADroppedGatewayGetsTheBallots`, which fails without the fix.
