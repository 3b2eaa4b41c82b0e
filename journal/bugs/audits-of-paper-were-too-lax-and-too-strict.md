# Audits of paper passed vacant numbers, faulted an honest contest, and differed

**Found by** an independent test of version 4.0, but for the vacant numbers, which [an earlier trial](../trial-of-paper-and-proxies.md) had noted.

| How it showed | Cause | Fix |
|---|---|---|
| A number whose member had left could be struck off, and back a paper | Only how many were struck off was bounded | Both verifiers look each up in the roll that they have just proved |
| A contest that failed was "wrong paper", given the honest return | Every poll had to have a part | A failed poll must have none, and none of its voters may be struck off |
| A cell that the roll lacks was refused by one verifier, and passed by the other | One took it for no group, and the other wrapped it round | Both refuse it, and so does the module |

**What is left.** Version 4.0 went by the election's first close, and its returns must still pass. One archive does not show when that was. So with several contests, an audit of one refuses only a number that was vacant from the request to the close. `election audit` sees every close, and refuses one that was vacant both at the contest's own and at the first. A return of 4.0 is now refused in one case: a contest was launched again after another had closed, and a sender left in between.

**Tests.** `TestBothVerifiersHoldPaperToTheRollAndPassAFailedContest`, `TestOneWhoIsStruckOffWasAMemberAtThatCloseOrTheFirst`.
