# A locked poll of the largest size got no key, and all its members were named

**Found by.** [The review of work at the boxes](../review-of-work-at-the-boxes.md). No release had it.

**Showed.** A locked, ranked poll of 32,768 voters, at 19 of 25, failed as `KeygenTimeout` on real nodes that had no fault, and named its members as absent.

**Cause.** A poll is admitted if a dealing fits 8 MiB, and this one's bound is 2,638 bytes less. A carrier sends the ledger a lasting dealing together with its
key part, of 13,056 bytes, and the boxes' words. Its own client refused that as too large. Each try failed at once, so no box was behind.

**Fix.** That one call may have 64 KiB more. Leaving the key part out, and having the replica cut it from the dealing, would have given the command a second form.

**Cost.** None. The same poll then had its key in 2.0 s of simulated time, and completed.

**Test.** `TestTheLargestLastingDealingFitsBesideItsKeyPart`. The whole poll takes minutes of processor time, and is not kept as a test.
