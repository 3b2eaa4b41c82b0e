# A paused gateway said "in line" after the seal

**Showed.** In [the outside check](../outside-check-1.md), for one ballot: a gateway said "in line" on waking, after the seal, and then `NotCounted`.

**Cause.** The gateway looks whether it has stood still, and then answers. A pause between the two goes unseen, and no later look could close that gap.

**Fix.** The answer says for how long after the request's arrival it can be believed: until a second after the close, or after the look if that is later. The client times it from its sending, which needs no right clock.
It keeps the ticket of a stale answer, and tells nobody. Go and JavaScript do the same.

**Cost.** One header. On a slow link a true "in line" at the close may be taken for stale. A client that ignores the header can still read a 202 after the seal.

**Test.** `go test ./internal/node/gateway ./internal/net/client -run 'TestBugAGatewayThatIsPausedAsItAnswers|TestAStaleInLine'`, and "the only one was paused as it answered" in `web/moduletest/gateways.test.js`.
The first pauses the gateway at the same point as it did. It now asks what the voter makes of the answer, since no gateway can hold it back, and also tries both sides of the limit.
