# A cancelled contest is not found once it is outlived, if an earlier one was launched again

**Found by** a chance failure of `TestThePagesBallotIsWholeThoughACancelledContestIsOutlived`, whose set-up launched its contests side by side, and by the review of the change to that set-up.

**Showed.** If the cancelled contest has a lower number than the one before it on the ballot, the page seeks it for ever, and says that only part of the ballot was counted. The other contests are counted. Launching the test's board first shows it.

**Cause.** A poll with no details is placed by the order of the launch. A contest that got no key is launched again under a higher number, which breaks that order: President is 10 and fails, the board is 11, and President is then 12. Go and JavaScript both seek the board after 12, and by reading could take a later like election's poll for it.

**Fix.** A contest's request has its election and its place in [its nonce](only-a-file-knew-a-payment.md), which the log keeps for good. The order is used only for requests with no such note. It needs no edition.

Counting an election's keyless polls instead would still be a guess, since their details have gone too.

**Cost.** One more read for each such poll when an organiser looks an election up. A voter has the nonce already.

**Left.** An election that version 4.0 launched still goes by the order.

**Test.** `TestAnOutlivedPollIsPlacedByItsNonceOrTheOrderOfTheLaunch`, whose cases the module shares, and `TestThePageFindsAnOutlivedContestThatWasLaunchedOutOfOrder`
