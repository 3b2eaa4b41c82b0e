# A limit of twelve million in cents was refused

**Found by.** An independent test of plain use.

**Showed.** A poll with a `max-cost`, or a cost beside one, above a billion was refused.

**Cause.** Costs were kept in 32 bits, in Go and in the page's prover. The proof itself needs only that no form reaches 2^39, which was already checked.

**Fix.** From edition 4 that check is the only limit. Go has 64 bits. The page keeps a secret amount in two small integers, since a BigInt's time, or a double's allocation, could show its size. No format changes.
Dividing the costs by a common factor was turned down: one odd cent would defeat it.

Version 3.0 signs its refusal of such a request as lasting. So edition 4 also refuses one that expires so soon that edition 3 may have seen it.

**Cost.** Such a poll needs version 3.1 in every voter's program and audit, and cannot be requested in the edition's first minutes. Twice the limit and the costs must still be under 2^39, or 549 billion.

**Test.** `TestALimitOfTwelveMillionInCentsIsTaken`, `TestLargeCostsNeedEdition4AndTheirRefusalsLast`, `TestBothProversAndVerifiersTakeLargeCosts`
