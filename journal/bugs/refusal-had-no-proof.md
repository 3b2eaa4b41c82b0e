# A lasting refusal had no proof

**Found by** a review of the design, as the common cause of three known issues.

**Showed.** With one replica lying and another out, a revoked ballot stayed in a gateway's queue, kept others out, and held the seal.

**Cause.** A refused row left no trace, so a gateway needed Q replicas' word to let it go.

**Fix.** Edition 4 logs the rows that it refuses as `Revoked` or `OverWeight`, and gateways settle them as they follow the log. The leaf is apart from `Bundled`, so receipts and both audits stay as they were.
Of eleven simulated schedules that once failed, five still did without it, and one does with it.

**Cost.** About 15 bytes of the log for each such row, for good, up to `max_voters` + 256 rows for a poll. One voter can use those up, and then Q replicas' word is needed again.

The gateway passes that leaf on with its refusal, so a voter needs no second gateway. Once the limit is reached there is no proof, and a liar can put the verdict off: `TestBugALiarPutsOffAnOverWeightThatHasNoProof`. Room is still freed by the batch, since a batch holds all of its ballots' bytes.

**Test.** `TestRefusedBallotsLeaveALoneGatewaysQueuePastALiar` in `internal/lab/sim`, and `TestALastingRefusalIsLoggedUpToALimit` in `internal/protocol/rules`.
