# Gateways that all stop at a close lose a voter who was given room

**Showed.** In [the seventh outside check](../outside-check-7.md), both gateways of a network of edition 3 were asked to stop 0.4 s before a close. Two voters had a ticket and `room`, uploaded 0.6 s later, and were not counted. That breaks P38. The result warned.

**Cause.** A stopping gateway takes no new request, and `drain` waits only for the ballots that it has in hand. A voter who was told `room` has no request under way. With no gateway left to await them, the poll is sealed.

**Open.** No fix has been tried. A stopping gateway could go on taking the uploads that it has invited. Until then, stop gateways one at a time.

**Test.** `STRICT=1 go test ./internal/node/gateway/casting -run TestBugGatewaysThatAllStopLoseAVoterWhoWasGivenRoom`. Its gateways return 9 s after the close, and the voter, who has kept trying, gets `NotCounted`.
