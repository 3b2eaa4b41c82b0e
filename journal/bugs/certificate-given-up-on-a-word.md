# A gateway gave up a certificate on one replica's word

**Showed.** In a review, at the lines' test bench. After the close, a replica falsely refused a batch as `AlreadyVoted`, naming over half of it. The members then went. The batch was sent to no other replica, and its ballots stayed in line.

**Cause.** To save a round trip [after an outage](clashes-after-an-outage.md), such a refusal had the batch split at once. That threw away its certificate, which any honest replica would have taken, and only the members can make another.

**Fix.** Only a proof from the log has a certified batch dissolved, as before. The refusal prompts a look-up, and the batch goes to the next replica.

**Cost.** After the simulation's total outage, the last receipt passes its limit in 4 of 600 draws, by up to 0.08 s. It did in 2 of them, by up to 0.02 s. The tally stays within its own.

**Test.** `go test ./internal/node/gateway/line -run TestOneReplicasWordThrowsAwayNoCertificate`. `TestAfterTheCloseBallotsThatClashDoNotHoldUpTheRest` demanded the split, and now demands it once the proof has come.
