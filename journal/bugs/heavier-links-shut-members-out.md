# Heavier links shut other members out, and a withdrawn link was given

**Found by.** An independent test of the clients, after the first mends. The second was by reading.

**Showed.** During a poll, five members got new links at a higher weight. `enlarge` passed the new list, and four others were then `OverWeight`. After two unsettled replacements, the first member's old link was given.

**Cause.** Room was checked only when the list grew. Each library kept one unsettled change.

**Fix.** Both check every list against the open polls, and keep every unsettled change.

**Cost.** A read of the open polls.

**Test.** `TestNoNewWeightIsAdmittedThatAnOpenPollWouldNotCountInFull`, `TestASecondUnsettledChangeDoesNotHideTheFirst`, `TestWeightsAndUnsettledChanges`

## Without `enlarge`

A program could still skip that check, since a link is made offline from whatever weight it is given. And weight that was taken from one who had voted could be given to another.

| Option | Verdict |
|---|---|
| Read the old weight from the ledger | impossible: it has none until that member votes |
| Give no weighted link during a poll until a list has been shown | no: a program that starts only to send a lost link again would stop working |
| Remember the list that each poll was made or enlarged with | chosen |

A heavier link is now refused until `enlarge` has passed it, or no poll can be open. A weight that falls frees no room. The first try kept only each member's least weight, so a second poll with a lighter list freed it after all. An independent test of the fix found that.

**Cost.** Sixteen bytes for each member, and a read of the open polls at a replacement or a new poll.

**Still open** in a program that did not make the poll. Its call is just that of one which gives the old weight again, and its `enlarge` cannot tell whose weight has fallen.

No check in such a program can mend it. Two lists in which two members swap weights leave the same ledger, so the same call must be refused after one and served after the other. It would take each member's weight on the network, encrypted, which is a new signed format; or refusing every weighted link until a list is shown, which strands the member whose old link a documented program has just withdrawn.

**Test.** `TestNoLinkIsHeavierThanAnOpenPollWasToldOf`, `TestASecondPollFreesNoWeightThatMayHaveVotedInTheFirst` and `TestWeightsAndUnsettledChanges`. `TestBugAProgramThatHasShownNoListGivesAHeavierLink` is expected to fail.
