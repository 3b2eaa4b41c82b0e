# A watch that is open across a reset misses the end of the polls that the outage failed

**Showed.** A ledger was reset from a copy that had every leaf, after a poll's last deadline. A watch that had been open through a gateway went on saying `synced`, and never sent that poll's final record (P28).

**Found by** the tester u-ops (its second find).

**Cause.** Idle entries have no leaf, so such a copy can be behind in `revision`, which then goes back. The first entry after the reset ends the poll at a revision that the reader takes itself to have passed.
A gateway noticed that, but went back to where the watch had begun, which for a new watch shows only open polls.

**Fix, in part.** A watch that it relays goes back to the lowest revision that the watch has shown, of a poll or of the stream.

**Still open** for a reader that resumes by itself, or whose watch began after a revision that the copy lacks, and if the revision has passed its old value before the gateway is back.
The cure is a revision that no reset takes back. It is the entry's index, and is stamped on the state that replicas sign, so that is a change to the reset and to the rules. It was not tried. The runbook says to have readers begin again.

**Cost.** After a reset, or a replica's false revision, a watch repeats the polls that have changed since that lowest revision.

**Test.** `go test ./internal/net/ledgerclient -run TestAWatchGetsTheEndOfItsPollsAcrossAReset` fails without the fix. `TestBugAWatchThatResumesAcrossAResetSkipsPollsThatHaveEnded` is expected to fail.
