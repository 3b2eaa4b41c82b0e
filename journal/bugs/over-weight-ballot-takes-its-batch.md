# An over-weight ballot took its batch with it

**Showed.** With no fault, a ballot of weight 1 waited 20 s and got `NotCounted`, and its poll was cut short.

**Cause.** The heavy ballot was refused while it was in a batch. The batch then passed over it as if it clashed, but the ledger skips only
spent voter numbers, and refused the batch every time.

**Fix.** A batch is made anew if it has a ballot that has left the line and whose number is not spent.

**Cost.** None.

**Test.** `go test ./internal/node/gateway -run TestBugAnOverWeightBallotTakesItsBatchWithIt`, whose poll is now open for 20 s so that a
crowded machine can stage it. And `go test ./internal/node/gateway/line -run 'TestBugABatchKeeps|SpoilsNoBatch'`. The first of those, and
`TestAHeavyBallotIsRefusedOnlyOnProof`, have one more step: [Q replicas confirm](counted-ballot-refused-as-over-weight.md) the refusal.
