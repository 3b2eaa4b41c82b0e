# No result could be read while two boxes of four were lost

**Showed.** In [the twelfth outside check](../outside-check-12.md), at 3 of 4. With Q − 1 boxes gone and every replica up, all 19 finished polls gave `Unavailable` to the Go client's `Result`. Their full audits passed. Version 3.1 read such results.

**Cause.** A result's shares are checked against the sum of the dealings' slices, which nothing proves. In edition 5 a gateway wanted that sum from Q boxes, or else from Q replicas, and each replica wanted it from Q boxes.
So reading needed Q boxes, though the promise is that Q − 1 may be lost. At 2 of 3, which most tests use, the two that are left are Q.

**Fix.** If Q boxes do not agree, or nothing moves for 3 s, the replica fetches the dealings from any box, checks their hashes, and adds them up. Q replicas must still agree, as in 3.1.

Having replicas always add would be simpler, but every result that a gateway of 3.1 reads would then pull its dealings to Q replicas. That was not measured.

**Cost.** While a shard has under Q boxes, each result that is read moves its dealings to Q replicas, once. With boxes that hang, it takes 3 s more.

**Test.** `TestAResultIsReadWithoutAllButOneOfAQuorumOfBoxes` in `ledger/shards`, and the outside check's `carriers-inside`.
