# Lists and turnout counted members who had left

**Found by** an independent test of version 4.0.

**Showed.** "Yet to vote" included a removed member. A certificate said "30 members at the close", and then "25 of 32". After paper, the list of polls said "8 of 29" where the result said 18.

**Cause.** The console took a poll's voters for all who had a link at any time while it was open, as the ledger does. The list of polls knew nothing of paper.

**Fix.** Whoever left or was moved out before the close, without voting, is in no list or count of those who have not voted, nor in an election's own turnout. The list of polls adds a signed paper count, and says "online" until there is one.

**Left as it was.** The published turnout of each poll or contest is still out of all who were ever its voters, since no edition of the rules lets that figure fall. The console shows that same figure, and says how many of it left. The certificate says so too.

**Tests.** `TestNobodyWhoLeftBeforeTheCloseIsWaitedFor` in `internal/organiser`; `TestTheConsoleWaitsForNoMemberWhoHasLeft` and `TestASecretaryAddsPaperBallots` in `web/browsertest`.
