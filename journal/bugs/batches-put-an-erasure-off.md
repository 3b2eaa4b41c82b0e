# A flood of batches put off the erasure of an epoch key

**Showed.** With batches always waiting for the one processor, the work of keeping a poll's own secret had no turn in a minute. The epoch
key stays until that is done.

**Cause.** All of a seat's work during the voting was background work, which waits behind every batch.

**Fix.** That work gets in line with the batches, for one poll at a time. The anchor that follows needs no more computing.

**Cost.** Once in an epoch, a batch can wait behind that work for one poll. The work no longer spreads over several processors.

**Test.** `go test ./internal/node/operator -run TestAFloodOfBatchesDoesNotPutAnErasureOff`.
