# A stranger kept a gateway from learning of new polls

**Showed.** With 200 casts a second for polls that do not exist, a new poll was never fetched, and took no ballot.

**Cause.** All fetches waited in one queue for 32 places, and each false one took several round trips.

**Fix.** A poll that a caller names waits in no queue. It is charged to that caller, out of 256 that are shared as memory is. Only polls
that the watch names wait their turn, and a ballot for one lets it skip the queue, so a lying replica's names hold up no voter either. If a
caller's search fails after the watch has named the poll, it is made again.

**Cost.** A caller that has more than its share of the 256 gets `Overloaded`.

**Test.** `go test ./internal/node/gateway -run 'FalsePollsHoldUp|NamesAPollFirst'`, and with `HEAVY=1`,
`TestBugAStrangerKeepsAGatewayFromLearningOfNewPolls`.
