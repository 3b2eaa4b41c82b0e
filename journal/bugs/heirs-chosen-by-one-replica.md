# One replica chose a leaver's heirs

**Showed.** A replica multiplied one operator's stake in its list. That operator got every seat that a leaver had to give.

**Cause.** The draw used one replica's unproved list of operators.

**Fix.** The draw uses the stakes that Q replicas list alike, page by page.

**Cost.** Each round of a hand-over reads the list from every replica. A page on which they differ is asked for three times, and then the
round is repeated.

**Test.** `go test ./internal/node/operator -run TestBugOneReplicaChoosesEveryHeir`. As first written it showed the bug only if the leaver
happened to ask the liar first. Now the liar is whichever replica it asks first. It has eight seats and not six, so that it fails by chance
once in 1.7 million runs, and no run without a liar.
