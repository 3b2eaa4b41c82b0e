# With one replica paused, a read that Q must agree on could wait out its whole time

**Showed.** With 3 of 4 and one replica paused, a balance that changed between two replicas' reads ended as `Unavailable` after 30 s, though
all three then had the same one. At a gateway such a call holds one of 64 turns for 15 s.

**Cause.** `Agreed` asked each replica once. When the others differed, or one was in an election, only the paused one could decide, and it was
waited for. The relay's retries began only after that.

**Fix.** Once Q have answered and not agreed, those are asked again, after pauses that double from 250 ms. The silent ones' calls stay open, so
one that is only slow still counts. A replica counts once for each thing that it has said since the call began.

**Cost.** Up to six more questions to each replica, and only while one is silent and the rest differ.

**Test.** `go test ./internal/net/ledgerclient -run 'TestAPausedReplicaDoesNot|AskedAgainCountsOnce'`
