# Shares that changed hands voted twice

**Found by.** An independent test of version 4.0.

**Showed.** A holder voted with 600 of 1,000 shares. `roll update` gave 599 of them to another, who voted too. The poll counted 1,599, and carried a motion that should have failed.

**Cause.** A change was held only to the poll's room.

**Fix.** One rule, `election.Weigh`, for the console, the commands and both libraries. While a weighted poll is open, weight may be given out, or taken from those who have voted, but not both, in any order. No flag waives it.

- What a member has cast is read from the poll's rows, so it does not depend on what a store has seen.
- Whoever loses weight in this very change may be voting at that moment. Their link is ended by a write that names the poll in `unless_voted_in`, so the ledger decides.
- It goes by the whole roll, since shares can pass to another constituency, and counts one that has closed ahead of the rest of its election. A roll on which everybody has one vote is left alone.
- A library's `enlarge` ends no link. So a member who is listed with less is taken to have cast it all, unless this program has replaced their link and given no heavier one since.

| Option | Verdict |
|---|---|
| Fix weights at the launch | Dropped. Joiners are promised a vote in open polls |
| Never take weight from a voter | Dropped, though it needs no history. An expelled member would keep their link for all the roll's polls |
| Compare the sums | Dropped. One who leaves without voting would make room for shares that have voted |

**Cost.** A sale cannot be told from a leaver and an unrelated joiner, so those two must wait as well. A change that could be one half of a sale reads all the poll's rows. A store or a program that has missed changes assumes that somebody gained.

**Not covered.** If weight is added first, and both holders vote before it is taken away, the second step is refused but both votes stand: the roll did weigh that much. A program that has restarted [cannot tell whose weight it lists lower](heavier-links-shut-members-out.md#without-enlarge) until they have voted.

**Test.** `TestWeightThatHasVotedDoesNotVoteAgain`, in the desk and in the Go library; `TestSharesThatVotedInOneConstituencyDoNotVoteInAnother`; `TestTheModuleChangesARoll`; `TestAChangeIsWeighedAsInGo`
