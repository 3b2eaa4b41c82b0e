# Gateways that all stop at a close lose a voter who was given room

**Showed.** In [the seventh outside check](../outside-check-7.md), both gateways of a network of edition 3 were asked to stop 0.4 s before a close. Two voters had a ticket and `room`, uploaded 0.6 s later, and were not counted. That breaks P38. The result warned.

**Cause.** A stopping gateway takes no new request, and `drain` waits only for the ballots that it has in hand. A voter who was told `room` has no request under way. With no gateway left to await them, the poll is sealed.

**Fix.** A stopping gateway goes on serving the polls that close within 30 s, or have closed, until it awaits none of their voters. It still stops after 30 s.
The first draft refused those polls' new voters. It would then have cleared them, and the result would not have warned.

**Test.** `go test ./internal/node/gateway/casting -run TestGatewaysThatAllStopServeAVoterWhoWasGivenRoom`.
