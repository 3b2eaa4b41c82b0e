# A stranger's reads stopped all key making, or took the ledger out

**Showed.** `GetSlices` of more open polls than a cache holds made every new poll fail, and blame its committee. Some 50 lists a second that matched nothing
made polls fail as `LedgerUnavailable`. The caller was never over its share.

**Cause.** A caller paid only for the bytes of its reply, and nothing bounded how many long reads ran at once. Slices were read in the pool that checks proofs, ahead of dealings.

**Fix.** Work is charged to the caller's rate, whoever that is. Costly reads run in a lane of their allowance, where callers take turns and are refused once overdrawn, and none uses the pool.
That covers slices, blobs, both lists, a resumed watch's pass over history, fates, an operator's epochs and quotes. A refused batch and each message of a watch are charged too. A scan ends after 4,096 records. `GetBlobs` looks all up before it reads any,
and a watch no longer compares each of its ids with each open poll. Relayed calls have no rate at a replica, so a gateway has its own callers take turns for these.

**Cost.** The public's costly reads get half of a replica's processors at most. A gateway charges its callers' rates for replies only: for the rest they pay in turns.

**Test.** `go test ./internal/node/ledger -run TestCostlyReadsAreChargedAndWaitTheirTurn`, and `TestCallersTakeTurnsInALane` in `net/limit`. With `HEAVY=1`, the attacks themselves:
`TestAStrangersReadsStarveDealings`, `TestAStrangersEmptyReadsStarveDealings` and `TestAStrangersListsMakePollsMissTheirDeadlines`. In one run of each, keys took under 0.4 s
during the attack. `siege` now makes such reads too, as strangers and as an operator.
