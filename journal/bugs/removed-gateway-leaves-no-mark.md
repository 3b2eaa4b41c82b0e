# A gateway that left the settings at a close lost its voters with no warning

**Showed.** A gateway awaited two voters, and the keepers took it out of the settings. The poll was sealed at once, and listed no trouble.

**Cause.** The seal looked only at the present gateways. The others no longer honour that one's tickets.

**Fix.** The seal names, as absent, a gateway that the poll began with, if it has left the settings and a run of it is still remembered. That is for 33 s after its last beat.

**Left.** One that both joined and left the settings while the poll was open is not named. `TestBugAGatewayThatJoinsAndLeavesDuringAPollIsNotNamed` shows it.

**Test.** `go test ./internal/protocol/rules -run TestWhenAPollIsSealed`.
