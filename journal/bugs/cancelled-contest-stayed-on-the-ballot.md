# A cancelled contest stayed on the ballot

**Found by.** An independent test of version 4.0.

**Showed.** `vote` demanded an answer for a contest that had been cancelled, and then exited with 5, though the others were counted. Go's `Sheet` did the same, and the module's `makeBallots` made no ballot at all. The page left it out of the form, and then said that only part of the ballot was counted.

**Cause.** Answers go by place, so a sheet kept every contest, whatever had become of it.

**Fix.** A sheet leaves a cancelled contest out. A list of answers may have been written before that, so one that still has them all is taken too. The two lists differ in length, so neither can be read as the other. The module passes over such an answer, and the page's verdict is on the other contests. A contest that has merely closed keeps its place, since the voter must be told that they missed it.

**Cost.** None.

**Tests.** `TestACancelledContestNeedsNoAnswer`, `TestABallotOfContestsGetsItsTicketsWithNoLedger`, `TestTheModuleFindsAndCastsAMembersContests`
