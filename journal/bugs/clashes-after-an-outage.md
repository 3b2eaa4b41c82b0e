# After an outage a batch could clash three times before it was counted

**Showed.** In the simulation's total outage at 80 ms round trips, the tally passed its limit of 2.4 s in 6 of 400 draws, by up to 0.11 s, and the last receipt its limit of 1.5 s in 13.

**Cause.** Voters who wait out an outage are in line at two gateways, whose batches then race. A refusal that names clashes was acted on only if it named more than the gateway knew of when it came.
So one that a look-up had overtaken was taken for a lie: the batch paused, forgot the hint, and clashed again. A batch that was made anew took the named ballots along, and clashed too.
And the look-up that had been waiting since the outage named only the first few ballots, with no other for a second.

**Fix.** A refusal is compared with what was attached. The rest applies only after the close, and not while the gateway holds batches back. A clash prompts a look-up, and so does the answer to one
that was long under way. Ballots that a replica has named share no new batch with others.

**Cost.** More look-ups, one at a time for each poll. Not measured with real processes.

**What is left.** With the simulation's replicas now [proving their logs](astray-replica-answers.md) after a restart, as real ones do, the first batch comes about 0.13 s later than it did. Even so the tally is within its
limit in all of 600 draws. The last receipt [passes its own](receipts-past-their-limits.md) in 4 of them.

**Test.** `HEAVY=1 go test ./internal/lab/sim -run InManyDraws`, and `go test ./internal/node/gateway/line -run 'TestAClashThatIsProved|TestAfterTheCloseBallotsThatClash'`.
