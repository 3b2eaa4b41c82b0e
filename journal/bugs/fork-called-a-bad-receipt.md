# A receipt that proved a fork was called a bad receipt

**Found by.** `TestVersion3`, once in edition 5, whose new leaves gave a forged log the same size as a real receipt's checkpoint.

**Showed.** The audit of an archive ended with "not a receipt of this poll", and no report, though its message named the replicas that had signed both logs.

**Cause.** Two checkpoints of one size show a fork as soon as both are read, which is before any check has run. Every error at that point was blamed on the receipt.

**Fix.** The audit goes on, and reports `forked log`. Forged logs in the tests now have a size of their own, so the other cases no longer depend on chance.

**Test.** `TestVersion3/receipts`.
