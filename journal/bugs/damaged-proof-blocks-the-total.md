# A damaged proof kept a sound ciphertext from the total

**Found by** an independent test of the ballot's path.

**Showed.** With one keeper, a bit flipped in a stored proof, which no total reads. After the next scrub the poll got no tally.

**Cause.** One flag said that a record was damaged, and barred every read of it.

**Fix.** The index says which part has failed. The flag's byte holds that, and its old value means the whole record, so older indexes open as they are. Of several copies, the index keeps the one with most that is sound.

**Cost.** None.

**Test.** `go test ./internal/node/box/store -run 'ScrubFindsAFlippedBit|FlippedBitCosts'`. The first had wanted the ciphertext to be fetched again, and now wants it to be given.
