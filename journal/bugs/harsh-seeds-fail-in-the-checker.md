# Some harsh schedules failed through the checker

**Showed.** `quorumglass-lab simulate --harsh` failed at seeds 426 and 8200102 with "too little traffic: no poll began".
At 8200146 it said that a poll "blames its members for a decryption window in which the ledger had no quorum".

**Cause.** In the first two the ledger is out from the start, so the run showed nothing, and the checker was right to say so. In the third, four members of five were paused, and rightly blamed.
The checker was told that a replica whose keys folder hangs is paused. So it reckoned that five which restarted were still at their gates, though they had had their answers.

**Fix.** When no poll has begun, the run goes on, and requests its polls again once all has healed. Nothing before that changes, and the checker's rule stands.
The history says which faults leave a replica answering its peers. The checker then sees a quorum sooner, so it demands more of the ledger, and none of the lab's real faults is of that kind.

**Cost.** None.

**Test.** `go test ./internal/lab/... -run 'TestAnOutageFromTheStart|StillAnswerTheGate|OnlyAnswers'`. The first two failed before, on the same seeds.
