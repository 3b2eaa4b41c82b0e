# A ballot that every box had lost held up all handovers

**Found by.** A reading of the documents, and then an independent test on real processes.

**Showed.** `handover submit` refused until the ballot's retention ended, so not even a stolen key could be replaced.

**Cause.** A handover waited for each box to be level, though waiting could bring it nothing.

**Fix.** A box whose missing ballots stand still asks every other box for each. If all answer that they lack them, a handover does not wait for it. A silent leaver counts as having them until the keeper has run `handover finish`. The box itself stays unready.

**Cost.** If a leaver vanishes before `finish` while such a ballot is retained, `finish` still waits.

**Test.** `TestBallotsThatEveryBoxHasLostHoldUpNoHandover`
