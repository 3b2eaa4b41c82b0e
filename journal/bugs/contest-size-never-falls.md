# A contest's size never falls

**Found by.** A trial of an election, and an independent test of version 4.0.

**Showed.** Seven of a contest's 20 members were moved out before they voted. Its turnout was still out of 20.

**Cause.** The ledger refuses a smaller size, since a registrar could otherwise close a contest early on those who have yet to vote.

**Fix.** The size still never falls. In a poll of edition 6, the registrar's write also says how many voters are left, and turnout is out of those. They may fall short of the size by one for each link that was ended under `unless_voted_in` for that contest.
The console, the commands and both libraries give that number after a move. It goes beside the seal, in its `Event`, and both audits hold it to the registrar's signature and to those links.

Those links need not be of the contest's members, since the ledger does not know who they are. So an early close still takes as many ballots as the size.

| Option | Verdict |
|---|---|
| The console shows its own figure | It would differ from the audit and the public page, which take the size from the seal |
| The ledger counts the ended links itself | A move names every contest that its member must not have voted in, and not just the one that they leave |
| Let any size be lowered | Programs confirm a size that a gateway has told them, so a liar could have them lower it |
| Let the size fall by the ended links | Built, and taken out. Both audits of 4.0 faulted an honest contest, and its `audit log` would fault the network for good |
| A new field of `SetElectorate` | 4.0 rebuilds the write from the record to check its signature, and would call it forged |
| A second write, with a leaf of its own | A move would take two writes for each contest, and could be cut short between them |
| **The number in the write's nonce,** as a revocation has `replaces` | **Chosen.** It is signed, and 4.0 passes over it |

**Tried with 4.0.** On a network of processes, two of a contest's six members were moved out, and three voted. 4.1 gave 3 of 4, and 4.0 gave 3 of 6.
4.0's `audit` (live, quick, and of either version's archive), `audit log`, `election audit` and second verifier all exited with 0, as did 4.1's.

**Cost.** The two versions give such a contest two turnouts. A size that a program of 4.0 gives later says nothing of who is left, so the turnout is then out of the whole size again.

**Left as it is.** Members who leave the roll still count, whether they had voted or not, as in every other poll. They could have voted, and count nowhere else.

**Test.** `TestAContestLosesOnlyAsManyVotersAsLinksWereEndedForIt`, `TestAContestNoLongerCountsThoseWhoWereMovedOut`, `TestAContestFromWhichAMemberWasMoved`, `TestChangesOfTheRollKeepEachContestRight`
