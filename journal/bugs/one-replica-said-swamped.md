# One replica's word could hold a gateway to six batches at a time

**Showed.** By reading: a gateway took itself for starved while the last replica that it had heard said "swamped". A follower can keep a gateway's
ear by calling itself the leader. The gateway then sent four to six batches at a time, and none of an open poll while any was about to close.

**Cause.** A word that was meant to stretch timeouts was also used to narrow the window, which can cut polls short.

**Fix.** That word now only has the gateway ask every replica. It narrows the window while k of them say so, or take over a second to answer.

**Cost.** Up to two status calls a second to each replica, while one says "swamped". A leader that is swamped alone is left to the gateway's own
measure of [the ledger's intake](more-batches-than-the-ledger-takes.md). `rush-4` was not run again.

**Test.** `go test ./internal/node/gateway -run TestOneReplicaCannotHoldAGatewaysBatchesBack`
