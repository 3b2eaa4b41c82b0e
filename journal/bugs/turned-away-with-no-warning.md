# A member was turned away for their weight, and nothing warned

**Found by.** An independent test of the clients.

**Showed.** Nine members weigh 10 and one 500, and votes may show. The heavy one votes last, against, and is refused as `OverWeight`. The motion is carried, and neither the result nor the audit warns. There were two ways to it.

## A cap below the roll's weight

**Cause.** `poll create --max-weight 500` was sold for that roll of 590. Only the module compared the two.

**Fix.** The command refuses it unpaid, for a standing roll too.

**Cost.** An organiser can no longer count on a low turnout to fit a lower cap.

**Test.** `TestACapBelowTheRollsWeightIsRefused`

## A latecomer with no list

**Cause.** The module gave a spare number a weight of 100, where 59 was left. Both libraries check the room only against a list, and ask for none if votes may show. A result is called full only if the turnout meets a cap exactly.

These options were weighed by reading.

| Option | Verdict |
|---|---|
| Always ask for the list | No: version 3.0's changelog says that none is needed if votes may show, so such programs would stop |
| Refuse a weight above the spare numbers' share of the cap | No: the request does not have the first roll's weight. It would refuse a heavy member's replacement, and a latecomer for whom a higher cap was bought |
| Remember the first list in the program that made the poll | Covers only the module's `createPoll`, and would refuse the replacement of a link that was withdrawn elsewhere |
| Warn from the poll's record | It is the same whether the heavy member was refused or a light one stayed away. To miss nothing, it would warn of most weighted polls |
| Read the log's `Refused` leaves | Exact from edition 4, but nothing lists them by poll, so each result would read the whole network's log for the poll's length |
| Index those leaves by poll, and send them beside the record | A gateway could leave them out, archives would need a new file, and no tool of 3.1 would warn |
| A new count in the seal | Both audits of 3.1 fault a milestone with a field that they do not know |
| **Gateways count the voter as given up** | **Built.** It needs no edition, and every output of every version already warns of that. It also covers a voter who was refused on a stub, and so left no leaf |
| **The ledger adds a `Trouble` that names no gateway** | **Built, for edition 5.** It outlives the gateways, and says why. Tools of 3.1 warn of it as of any other |

**What is left.** Before edition 5 the warning says "given up", and not why. It is lost if every gateway that saw the refusal restarts more than a minute before the close.
In edition 5 a gateway gives that refusal only once the ledger has counted one.

**Tests.** `TestAResultWarnsOfAVoterWhomItsCapKeptOut` and `TestTheWarningOfTheCapOutlivesEveryGateway`. `TestBugRestartsLoseTheWarningOfTheCapInEdition4` is expected to fail.
