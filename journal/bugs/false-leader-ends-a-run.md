# A replica that claimed to lead could end a gateway's run

**Showed.** One follower says that it leads, and refuses or drops beats. Polls were then sealed without that gateway, and named it as absent.

**Cause.** Only beats with no news went round the replicas, and one replica's refusal was final. Every beat has news while polls keep closing, or once none has been taken for W.

**Fix.** A beat a second goes to another replica, with news or without. A refused beat goes on to the next replica.

**Cost.** Now and then the beat that clears a poll takes one more hop.

**Test.** `go test ./internal/node/gateway/casting -run TestAFalseLeaderCannotEndAGatewaysRun`.
