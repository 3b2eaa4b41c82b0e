# One bit of padding cost a member its key

**Found by** a reading of this journal, and shown by an independent test of its suspicions.

**Showed.** At 2 of 3, with one member away, a bit flipped in the zeros at the end of another's key files. It gave its secrets up, and six receipts got no tally.

**Cause.** Any slot that was neither sound nor all zeros might have been the record of an answer. A member must never answer two totals, so that condemned the file.

**Fix.** The format is the same, and is read more closely. A slot whose digests are three quarters zeros was never an answer. Nor was anything after a blank slot that follows the last answer, since slots fill in order.
An answer's padding is ignored. One flipped bit in a header, an answer or an opening of up to 8 KB is found by trying each against the checksum. The next mending writes the file again.

**What is left.** Two wrong bits in a secret, or in the digests of one answer, still condemn that file. The answer might have been for any poll, and secrecy comes first.
A second copy of each slot would cover that, but needs a new format and a second block in each sync.

**Cost.** None for a sound file.

**Test.** `go test ./internal/node/operator/keyring -run 'NoFlippedBit|FreeRoom'`. Three older tests flipped one bit to see a file condemned or read again. They flip two now, and assert the same.
