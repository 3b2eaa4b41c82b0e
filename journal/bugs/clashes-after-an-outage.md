# After an outage a batch could clash three times before it was counted

**Showed.** In the simulation's total outage at 80 ms round trips, the tally passed its limit of 2.4 s in 6 of 400 draws, by up to 0.11 s, and the last receipt its limit of 1.5 s in 13.

**Cause.** Voters who wait out an outage are in line at two gateways, whose batches then race. A refusal that names clashes is acted on only if it names more than the gateway knows of. That was
measured when the refusal came, not when the batch left. So one that a look-up had overtaken was taken for a lie: the batch paused, forgot the hint, and clashed again.
Besides, the look-up that had been waiting since the outage named only the first few ballots, and no other followed it for a second.

**Fix.** A refusal is compared with what was attached. Once a poll has closed, a clash prompts a look-up, and so does a look-up that found ballots counted and left out some of a batch.

**Cost.** One more look-up for each of those, one at a time for each poll, and none while the gateway holds batches back. Not measured with real processes.

**Test.** `go test ./internal/lab/sim -run TestLimitsAfterATotalOutageInManyDraws`, and `go test ./internal/node/gateway/line -run TestAClashThatIsProved`.
