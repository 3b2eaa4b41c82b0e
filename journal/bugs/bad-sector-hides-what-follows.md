# A bad sector kept a box from reading again what lay beyond it

**Found by.** The developer of [the first mend](read-error-hides-a-tail.md), as its limit.

**Showed.** In a test of the store, reads failed at a start, and the first block stayed bad. The sound ballots after it stayed hidden.

**Cause.** Only the first offset that had failed was tried again.

**Fix.** The store notes every block that failed, and tries two at each tidying. It leaps through them by a prime step, so a long bad run does not delay the rest. Reading the whole tail each time was rejected, since a disk can take seconds over each bad sector.

**Cost.** Two failed reads at each tidying, for each such segment. A few sound blocks among very many bad ones are found late.

**Test.** `TestABadSectorHidesNothingThatAPassingErrorHid`.
