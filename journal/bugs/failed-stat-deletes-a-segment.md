# A passing failure of `stat` made a box delete receipted ballots

**Found by.** An independent test of the operator's and keeper's tools. The two like it were found by reading, while it was mended.

**Showed.** A box was killed, and `stat` of its segments gave EIO for 1.5 s at its start. It removed a sound segment, and a poll with 9 receipts failed.

**Cause.** The store took the index's size for the file's. That is 0 for a segment written since the last flush, so it looked empty. In the same way two other sound records came to look dead:

- A ballot failed a read, and its ciphertext was fetched. The index then named only that copy, which has no proof.
- After a loss, a store that was level deleted what it could not read, though it must keep ballots that the log no longer names.

**Fix.** One type, `unreadTail`, stands for any part of a segment that may have sound records outside the index. Such a segment is not deleted, and each tidying tries it again. It is released once the store is level, and the retention after a loss has ended.

Failing the start, as version 3.0 did, was rejected: one bad inode would shut the box for good.

**Cost.** Room, until then. A proof in the segment that is still being written comes back only when that ends, within ten minutes.

**Test.** `TestASegmentOfUnknownSizeIsKeptAndReadAgain`, `TestACiphertextThatIsFetchedDuringAReadErrorCostsNoProof`, `TestAReadErrorCostsNoBallotThatALossTookFromTheLog`.
