# Leads on trust

**Found by.** Independent tests of what each party is trusted for, and of mail and the console, and a reading of this journal. Each was seen once, or only by reading.

## Mended

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A false time could send a vote that was tried again to the next motion | It took one gateway's | This computer's clock stands unless all that answer say otherwise. A second is asked only if the first disagrees with it | `TestOneGatewaysTimeDoesNotMoveAVoteToTheNextMotion` |
| `roll add`, `update` and `replace` gave links with one of two gateways in reach | Only `poll issue` needed a witness | They all do | `TestOneGatewayOfTwoIsMarkedAndIssuesNothing` |
| A gateway that refused to list the eras counted as a witness | A final refusal was taken for an empty list | It is none | `TestAGatewayThatRefusesTheErasIsNoWitness` |

## Not changed

| Lead | Why |
|---|---|
| The console gives links with one gateway in reach | It gives one only once the log proves the change, and the ledger refuses a change that follows an old revision. A witness would add nothing, and one dead gateway would keep a meeting's latecomers out |
