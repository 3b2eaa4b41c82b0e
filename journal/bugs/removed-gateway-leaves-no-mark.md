# A gateway that left the settings at a close lost its voters with no warning

**Showed.** A gateway awaited two voters, and the keepers took it out of the settings. The poll was sealed at once, and listed no trouble.

**Cause.** The seal looked only at the present gateways. The others no longer honour that one's tickets.

**Fix.** The seal names, as absent, a gateway that has left the settings while a run of it is still remembered. That is for 33 s after its last beat, and its URL is kept with its runs.
The first fix looked only at the gateways that the poll began with, and so missed one that both joined and left while the poll was open. The price of the second: a poll that is requested and sealed within those 33 s warns too.

**Test.** `go test ./internal/protocol/rules -run 'TestWhenAPollIsSealed|TestAGatewayThatJoinsAndLeaves'`.
