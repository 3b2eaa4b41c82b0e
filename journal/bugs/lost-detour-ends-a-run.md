# A replica that dropped beats, and a short outage, ended the runs of sound gateways

**Showed.** In harsh seed 205 of the simulation. A replica claimed to lead and dropped beats, and the ledger was then out for 1.5 s. Both gateways' runs ended, so the poll was sealed without their word, with a warning.

**Cause.** One beat a second goes round the leader. That turn was used up even if the beat was lost, or fell back to the leader because the other replica was down. Two such turns make W.

**Fix.** That schedule failed in 11 of 60 draws. With beats going round the leader until another replica has taken one, it failed in 8. With a turn every half second too, it fails in 1.
A beat that clears a poll puts its turn off, which took the worst quiet seal at 80 ms from 0.17 s to under 0.11.

**A wrong cure.** At first a turn counted as had if any replica but the leader took the beat. With a hung leader all beats fell to the liar, and none went further (harsh seeds 1010, 1485 and 3847). It must be the replica whose turn it was.

**Cost.** Each replica logs the beats that it has gathered, so there is up to one more entry a second for each gateway.

**What is left.** The ledger does not allow for a short outage, so a liar can still take half a second off the W that a run has. The seal then warns.

**Test.** `go test ./internal/lab/sim -run 'EndNoRun|EndsNoRun'`.
