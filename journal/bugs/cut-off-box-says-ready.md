# A box that could not call out said that it was ready

**Found by.** Independent tests of the runbook, and of the ballot's path.

**Showed.** Its `/readyz`, its metric and `doctor` were all well, so another box was stopped, and a poll failed.

**Cause.** A box that had once been level stayed so.

**Fix.** It is unready after three failed calls in a row to the ledger, or three looks at which it lacks ballots and reaches too few boxes to find them. Its status carries the reason and still succeeds, since gateways probe with that, and it can go on storing.

**Cost.** While ballots are missing, one small call to each peer every 3 s.

**Test.** `TestDoctorFindsBoxesThatAreCutOffOrStillNeeded`, `TestABoxThatCannotFetchWhatItLacksIsNotReady`
