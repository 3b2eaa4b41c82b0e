# Some harsh schedules fail through the checker

**Showed.** `quorumglass-lab simulate --harsh` fails at seeds 426 and 8200102 with "too little traffic: no poll began".
At 8200146 it says that a poll "blames its members for a decryption window in which the ledger had no quorum".

**Cause.** In the first two the ledger is out from the start, so the run shows nothing, and the checker says so. In the third, four members of five were paused.
By [the review that found it](review-2-replica.md) they are rightly blamed: the checker takes a replica whose keys folder hangs for one that cannot answer the gate.

**Fix.** Open, and not tried. Schedules could leave time for a poll to begin. A change to the checker needs a second reader.

**Cost.** None so far.

**Test.** `go test ./internal/lab/sim -run 'TestBugAHarshScheduleInWhichNoPollBeginsFails|TestBugTheCheckerSeesNoQuorumWhileKeysFoldersHang'`, expected to fail.
