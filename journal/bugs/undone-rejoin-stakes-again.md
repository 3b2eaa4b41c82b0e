# After a loss that undid a rejoin, a leaver staked again

**Found by.** An independent test of the runbook.

**Showed.** An operator left and rejoined with a key of epoch 3. A reset with loss undid both, and it registered a key of epoch 2. When it left again it did not exit, but locked its stake and paid the charge, in 2 runs of 2.

**Cause.** `keys/rejoined` was never removed. A loss takes epochs back, so the new leaving looked like the old one.

**Fix.** An operator that finds itself registered with an earlier key than that note's removes the note.

**Cost.** One more read of a file at each start. If that fails, the note stays until the next.

**Test.** `TestALeaverDoesNotStakeAgainAfterALossThatUndidARejoin`.

**Still open.** One that is told to leave after the loss, and has left before it has registered a new key, still rejoins: its record is like that of the old leaving. No fix was tried. `TestBugAnOperatorThatLeavesWhileOffAfterAnUndoneRejoinStakesAgain` failed, as expected, in 5 runs of 5.
