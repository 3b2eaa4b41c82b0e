# Deleting an election said that its voters were removed, and left them all

**Found by** an independent test of version 4.0.

**Showed.** The dialog said that the election's voters are removed from this computer. The roll that it had made stayed, with every name and address. So it was for any poll on a roll.

**Cause.** The dialog had a single poll's words.

**Fix.** It names the roll, and says that it stays. If the roll has no other poll, an owner can delete it in the same step.

**Not chosen.** Deleting the roll unasked would end links that members were told to keep.

**Test.** `TestDeletingAnElectionSaysWhatBecomesOfItsRoll` in `web/browsertest`.
