# A repeated vote went to the next motion, or got the last one's receipt

**Found by.** An independent test of the clients.

**Showed.** `vote` exited with 4 before it had a ballot, and its rerun counted in the next motion. Go's `Vote` returned poll 2's receipt with only poll 3 open, and cast nothing.

**Cause.** A call that names no poll was not tied to the one that was open at its first try.

**Fix.** Both keep the time of the first try, and refuse a poll that has opened since, by the ledger's clock. Go gives a `MovedOnError`, naming both polls, in place of the old receipt. To cast in the new poll would be a guess.

A second test of the clients broke that twice. Go forgot the call once it had refused it, and the error had no reason, so a loop's next try was cast in the new motion. Now the reason is `Stale`, and lasts while that motion is open.
And the command, carrying on with a saved ballot, exited with 0 and the old receipt. Now it saves that receipt, and refuses likewise.

**Cost.** One more read on a repeat. After an abandoned vote, the same answer in the next motion must name its poll.

**Test.** `TestAVoteInTheNextMotionIsNotGivenTheLastOnesReceipt`, `TestAVoteThatNeverFoundItsPollStaysOutOfTheNext`, `TestARepeatedVoteIsNotTakenForOneInTheNextMotion`
