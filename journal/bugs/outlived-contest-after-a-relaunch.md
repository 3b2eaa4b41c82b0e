# A cancelled contest is not found once it is outlived, if an earlier one was launched again

**Open, with no attempt.**

**Found by** a chance failure of `TestThePagesBallotIsWholeThoughACancelledContestIsOutlived`, whose set-up launched its contests side by side, and by the review of the change to that set-up.

**Showed.** If the cancelled contest has a lower number than the one before it on the ballot, the page seeks it for ever, and says that only part of the ballot was counted. The other contests are counted. Launching the test's board first shows it.

**Cause.** A poll with no details is placed by the order of the launch. A contest that got no key is launched again under a higher number, which breaks that order: President is 10 and fails, the board is 11, and President is then 12. Go and JavaScript both seek the board after 12, and by reading could take a later like election's poll for it.

**A fix** would count an election's keyless polls when it looks for the earliest. Better, a request would name its election and place, which needs a new edition.
