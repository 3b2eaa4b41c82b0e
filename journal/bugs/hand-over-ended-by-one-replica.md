# One replica could end a leaver's hand-over

**Showed.** Both members of a poll could reach only a replica that listed no polls for them. They left with no keepers in their place, and
the ballots were lost.

**Cause.** The leaver asked k times, each time only preferring another replica. When the others did not answer, all k answers came from the
liar.

**Fix.** All that a leaver reads is the same answer from Q distinct replicas: its own record, its polls, their keepers, and who stays. Each
answer is cut down to what is needed and then compared whole, so nothing that was not agreed can be used. Its writes go to the replicas in
turn.

**Cost.** A hand-over waits while fewer than Q replicas are in reach, and each of its reads goes to every replica. Lists of polls are now
brief ones.

**Test.** `go test ./internal/node/operator -run TestBugOneReplicaCannotEndAHandOver`.
