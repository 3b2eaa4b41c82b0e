# After a reset with loss, gateways showed voters a lost poll

**Showed.** Poll numbers were given out again. A voter in the new poll got the lost one's questions and key, with a proof that held, and was
never counted.

**Cause.** A gateway keeps polls, and what they have counted, by number. It never checked that the log had only grown.

**Fix.** It notes the longest log whose proofs it has acted on, for polls and for batches. Every 2 s it has one replica prove that the log
still begins with that. If Q cannot, it exits, and its unit starts it with nothing remembered.

**Cost.** One small call every 2 s. For those seconds after such a reset it can still show the lost poll. Its line is lost, as in any
restart. A gateway on the losing side of a fork exits too.

**Test.** `go test ./internal/node/operator -run TestBugAGatewayServesNewPollsAfterAResetThatLostSome`. It now waits for the gateway to
stop, where it allowed 15 s.
