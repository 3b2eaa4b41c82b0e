# A removed member's link could still change its vote

**Showed.** Three voted for a motion and two against. The organiser removed one of the three, and was told that their link had stopped working. It changed its vote, the motion fell by 2 to 3, and the audit passed.

**Cause.** That was on purpose: the ledger looked at a pass's generation only for a first ballot, so that an organiser could not freeze a vote by replacing its link.
But freezing is public, and is done without knowing the vote. The old rule left a thief, or a member who had left, in control of it.

**Fix.** In a poll requested under edition 5, a row of any turn is `Revoked` if its generation is below the roll's. The last vote that was taken stands.
The `Refused` leaf has the turn, so it proves the refusal of a change too. Gateways and both audits go by the edition in the request's leaf. Boxes never looked at generations, and do not change.

| Option | Verdict |
|---|---|
| Let the new link change the vote | The registrar makes every link. It could overwrite all votes but one, and so read that one |
| Let the new link change it, with the voter's code | Right, but the change key must then follow from the code alone. That waits for the next format of ballots |
| Have gateways refuse such a change, with no edition | A poll's own gateway, or one of 3.1, would still carry it, and no audit could tell |
| Apply the rule to polls that are open when edition 5 begins | An audit would have to know which rows came after that moment, and a gateway could hide the leaf that shows it |

**What is left.** Polls that were requested before edition 5 began. The JavaScript module of 3.1 does not read a refused row's turn, so a lying gateway can tell it that the pass's first ballot was revoked, though that was counted.

**Tests.** `TestAnEndedLinkChangesNoVote`, and a forged history in `TestVersion3`. `TestBugAnEndedLinkChangesAVoteInEdition4` is expected to fail.
