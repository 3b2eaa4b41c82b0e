# Leads on trust

**Found by.** Independent tests of what each party is trusted for, and of mail and the console, and a reading of this journal. Each was seen once, or only by reading.

## Mended

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A false time could send a vote that was tried again to the next motion | It took one gateway's | This computer's clock stands unless all that answer say otherwise. A second is asked only if the first disagrees with it | `TestOneGatewaysTimeDoesNotMoveAVoteToTheNextMotion` |
| `roll add`, `update` and `replace` gave links with one of two gateways in reach | Only `poll issue` needed a witness | They all do | `TestOneGatewayOfTwoIsMarkedAndIssuesNothing` |
| A gateway that refused to list the eras counted as a witness | A final refusal was taken for an empty list | It is none | `TestAGatewayThatRefusesTheErasIsNoWitness` |
| 90 KB of YAML took 16 s to be refused | The decoder compares a mapping's keys again for each alias | The pairs are bounded in all, before it runs | `TestAliasesOfALargeMappingAreRefusedUndecoded` |
| A pass given as a poll's number, or a secret key as a file's name, was printed in the error | Errors quote their input | They cut either short | `TestAnErrorRepeatsNoSecret` |
| With over 32 polls overdue, a liar's hints might keep one from being checked | Each hint sent it to the back of the line | It keeps its place | None: with 200 waits and ten hints a second, it did not show |
| `genesis fetch` waited its whole timeout for a first gateway that hung | It asked one at a time | The next is asked too, within 5 s | `TestAFirstGatewayThatHangsDoesNotHoldUpTheGenesis` |
| A gateway called its certificate authority past `--proxy` | That client was the default one | It has the proxy | `TestTheAuthorityIsCalledThroughTheProxy` |
| nginx would log a failed request's address and ticket | Only the access log was off | Nor are errors about requests logged | None; the file is run as before |

## Not changed

| Lead | Why |
|---|---|
| The console gives links with one gateway in reach | It gives one only once the log proves the change, and the ledger refuses a change that follows an old revision. A witness would add nothing, and one dead gateway would keep a meeting's latecomers out |
| The module might keep lost settings after a reset | A loss numbers its settings by the time, above all before. `TestTheModuleActsOnNoLoneWord` now shows that a lower number undoes nothing |
| A gateway can word a refusal that the replicas have signed | The reason is signed, and the words are shown as plain text. The guide now says whose they are |
| A liar's old record has `vote` ask which motion is meant | Nothing is cast, and the voter can name the poll |
| With `firstWord`, a pass that voted and was then replaced can be called revoked | It was. That option takes one gateway's word that there is no receipt, so that a voter waits for no second |
| A liar leaves bundles out of a page of the log | `audit log` does not read bundles. A poll's audit holds its rows to the seal |
| A busy account's balance can be one gateway's word | It changes between any two answers. Nothing is paid on it |
| As an era begins, an audit exits with 4, or a request is refused as `Underpaid` | Both were true. [The first is mended](audit-stopped-at-a-handover.md) |
| The second verifier does not check that a dealing is under 8 MiB | That protects the nodes, and bears on no result |
| No audit shows a revoked pass in a carried poll, or who was left out of a registry; retired keys can forge a receipt offline | Each takes a quorum of liars, past or present. Nothing was tried |
| An address changes hands before its voter first signs in | The roll knows a voter only by address, and their invitation would go to the same person |
| A refresh token that works once is lost by `poll invite`, or by a console that is killed as it renews | The commands keep no secret, and the provider ends the old token before the new one can be stored. No mail is lost: sign in again |
| A backup has no archives | They can take gigabytes. It was [mended later](backup-left-out-the-archives.md) |
