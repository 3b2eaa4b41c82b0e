# A contest's size never falls

**Found by.** A trial of an election, and an independent test of version 4.0.

**Showed.** Seven of a contest's 20 members were moved out before they voted. Its turnout was still out of 20.

**Cause.** The ledger refuses a smaller size, since a registrar could otherwise close a contest early on those who have yet to vote.

**Fix.** In a poll of edition 6 a size may fall by one for each link that was ended under `unless_voted_in` for that contest. The console, the commands and both libraries lower it after a move, and both audits hold it to those links.

Those links need not be of the contest's members, since the ledger does not know who they are. So a fall brings no early close nearer: that still takes as many ballots as the request had voters.

| Option | Verdict |
|---|---|
| The console shows its own figure | It would differ from the audit and the public page, which take the size from the seal |
| The ledger counts the ended links itself | A move names every contest that its member must not have voted in, and not just the one that they leave |
| Let any size be lowered | Programs confirm a size that a gateway has told them, so a liar could have them lower it |
| Carry the number moved out in the write's nonce, where 4.0 does not look | Its audits would pass, but the two versions would give one poll two turnouts |
| **A bounded fall** | **Chosen** |

**Cost.** Both audits of 4.0 fault a contest that ends with fewer voters than it began with, and its `audit log` faults any fall.

**Left as it is.** Members who leave the roll still count, whether they had voted or not, as in every other poll. They could have voted, and count nowhere else.

**Test.** `TestAContestsSizeFallsOnlyByTheLinksThatWereEndedForIt`, `TestAContestNoLongerCountsThoseWhoWereMovedOut`, `TestAContestFromWhichAMemberWasMoved`, `TestChangesOfTheRollKeepEachContestRight`
