# After a loss that undid a rejoin, a leaver staked again

**Found by.** An independent test of the runbook.

**Showed.** An operator left and rejoined with a key of epoch 3. A reset with loss undid both, and it registered a key of epoch 2. When it left again it did not exit, but locked its stake and paid the charge, in 2 runs of 2.

**Cause.** `keys/rejoined` was never removed. A loss takes epochs back, so the new leaving looked like the old one.

**Fix.** An operator that finds itself registered with an earlier key than that note's removes the note.

**Cost.** One more read of a file at each start. If that fails, the note stays until the next.

**Test.** `TestALeaverDoesNotStakeAgainAfterALossThatUndidARejoin`.

**What that left.** One that was told to leave after the loss, and had left before it registered a new key, still rejoined: by its epoch, its record was that of the old leaving.

**The fix in version 4.** Epochs cannot name a leaving, since a loss takes them back. Its `staked_until_ms` can, since time goes on. An operator that finishes leaving writes that to `keys/last-leaving`.
A start rejoins only if the ledger shows that very leaving, or if the folder has neither a note nor a key from before it. `keys/rejoined` and the comparison of epochs are gone.

- Naming a leaving by its era too was rejected: a handover changes the era and not the leaving.
- `keys/leaving` stays. Without it, a crash between the last erasure and the note would rejoin.
- A loss used to write `leaving` before it erased the keys. That would now keep out one whose rejoining the loss undid, so it writes an empty `last-leaving` if there is none.
- One that rejoined under version 3.1 has no note. If a loss undoes that rejoining, it exits once as a leaver, and rejoins when it is next started. That errs towards not staking.

`TestAnOperatorThatLeavesWhileOffAfterAnUndoneRejoinDoesNotStakeAgain` had failed in 5 runs of 5, and now passes.
