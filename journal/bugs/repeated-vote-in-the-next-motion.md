# A repeated vote went to the next motion, or got the last one's receipt

**Found by.** An independent test of the clients.

**Showed.** `vote` exited with 4 before it had a ballot, and its rerun counted in the next motion. Go's `Vote` returned poll 2's receipt with only poll 3 open, and cast nothing.

**Cause.** A call that names no poll was not tied to the one that was open at its first try.

**Fix.** Both keep the time of the first try, and refuse a poll that has opened since, by the ledger's clock. Go gives a `MovedOnError`, naming both polls, in place of the old receipt. To cast in the new poll would be a guess.

**Cost.** One more read on a repeat. A new vote after an abandoned one is refused once.

**Test.** `TestAVoteThatNeverFoundItsPollStaysOutOfTheNext`, `TestARepeatedVoteIsNotTakenForOneInTheNextMotion`
