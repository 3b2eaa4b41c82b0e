# A gateway that had just restarted reported every member as out of reach

**Showed.** A lane that was opened after the halfway point of the close + G, with a voter in line, named the whole committee in that instant. No member had had time to dial it.

**Cause.** A release says since when its gateway has been serving, and the rules take no witness that came late. A report does not say so, and from the second edition
two reports count a miss against each member that they name. So two gateways that restarted together could give live members misses.

**Fix.** After a restart a lane makes no report for 3 s, which is enough for a member to find its old stream dead and open another.

**Cost.** A poll whose gateways all restart in its last 3 s, and whose committee is in fact dead, may fail as `TooFewBallots` and name nobody.

**Test.** `go test ./internal/node/gateway/line -run TestARestartedGatewayNamesNobody`.
