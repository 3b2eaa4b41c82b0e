# A contest's size never falls

**Found by.** A trial of an election, and an independent test of version 4.0.

**Showed.** Seven of a contest's 20 members were moved out before they voted. Its turnout was still out of 20. Members who leave without voting stay in it too.

**Cause.** The ledger refuses a smaller size, since a registrar could otherwise close a contest early on those who have yet to vote.

**Tried.** Nothing outside the rules mends it. The result takes the size from the seal, so a console that showed its own figure would differ from the audit and the public page.

A new edition could let a size fall by at most the number of links that were ended under `unless_voted_in` for that contest. The ledger knows that those have not voted, and no longer can.

**Test.** `TestBugAContestStillCountsThoseWhoWereMovedOut` is expected to fail.
