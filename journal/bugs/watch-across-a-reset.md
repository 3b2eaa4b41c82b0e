# A watch that is open across a reset misses the end of the polls that the outage failed

**Showed.** A ledger was reset from a copy that had every leaf, after a poll's last deadline. A watch that had been open through a gateway went on saying `synced`, and never sent that poll's final record (P28).

**Found by** the tester u-ops (its second find).

**Cause.** Idle entries have no leaf, so such a copy can be behind in `revision`, which then goes back. The first entry after the reset ends the poll at a revision that the reader takes itself to have passed.
A gateway noticed that, but went back to where the watch had begun, which for a new watch shows only open polls.

**Fix.** From edition 3 on, a revision is the entry's time in microseconds, or the last plus one if that is more. It was the entry's index.
Entries of earlier editions keep that, since it is stamped on states that replicas have signed.

Version 2.1 only had a gateway's watch go back to the lowest revision that it had shown. That did nothing for a reader that resumed by itself.

**Cost.** Revisions no longer count entries, and each takes about five bytes more.

**Test.** `go test ./internal/node/ledger -run TestAWatchThatResumesAcrossAReset`. It resets real replicas, where the open bug's test made a high revision up.
