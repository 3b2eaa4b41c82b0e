# One gateway, or one replica, could tell an operator that it had left

**Showed.** The status of an operator that still held keys and ballots was shown as "left", with an honest gateway at hand and no word of doubt. That is the
sign to switch its machine off.

**Cause.** The client took the first gateway's record, and the gateway the first replica's.

**Fix.** The stake, and whether it is leaving or has left, take two gateways, and at each gateway Q replicas. One gateway's word is marked as such.

**Cost.** A second call, or five seconds if no second gateway answers.

**Test.** `go test ./internal/net/client -run TestOneGatewayOfTwoDoesNotTellAnOperatorThatItHasLeft`, and `TestWhatClientsActOnIsNoOneReplicasWord` in
`internal/node/gateway`.
