# A closed shard's levelness was guessed from who answered

**Found by.** An independent test of the runbook.

**Showed.** With its boxes down within a retention, two handovers finished and 4 to 6 of 9 ballots were nowhere. With its boxes rightly off and a newcomer's running, `finish` refused for ever.

**Cause.** A closed shard was taken for retired just if none of its boxes answered.

**Fix.** The replica asks its state whether the shard has an open or retained poll.

**Cost.** One reading of the retained polls' records when a closed shard's box is not level. The answer is kept.

**Test.** `go test ./internal/node/ledger/handover -run TestAClosedShards`
