# The clients' tests, without the old path

**The problem.** Most tests of the command, the organiser, the clients, the pages and the audit founded a network of edition 2. No build can do that now.
Yet polls of version 2 live on: open ones are carried through the upgrade, and ended ones are audited for years.

| Option | For | Against |
|---|---|---|
| Keep a way to found edition 2, for tests | no test changes | keeps the whole old path |
| Run every test on version 3 | simplest | a dozen tests of spare numbers passed there while testing nothing, and version 2's forgeries would go untested |
| Version 3 by default, and what 2.1 recorded for the rest (chosen) | tests what users really have | a recorded poll has one shape, and runs only on simulated time, so no process or browser can reach it |

**Wrong guess:** that this would only be a matter of expected texts. It found [three lost mends](bugs/new-casting-lost-three-mends.md), [a carried poll's hidden revocations](bugs/carried-poll-hides-its-revocations.md), [a ballot that was retried for ever](bugs/saved-ballot-retried-for-ever.md) and [a false alarm of `doctor`](bugs/doctor-fails-a-sound-network.md), and that [a failed poll's total can be hidden](bugs/failed-poll-hides-its-total.md).

## Where each went

| Was | Harm | Is now |
|---|---|---|
| `net/voter`'s stories and vectors | a voter never reaches the sound gateway | `net/casting`'s, in Go and in the module |
| `TestAStaleInLineIsNotPassedOn`, and the module's two tests of "in line" | a voter is promised too much | "a voter is promised nothing before the receipt" |
| The module's scripted gateways | a liar keeps a ballot out | the same scripts, against the new delivery |
| `TestClient`'s anchors, and the end of the batches | a liar spoils or delays an old poll's result | `net/client/carried_test.go`, on the recorded network |
| The organiser's races for spare numbers, lost revocations and lost batches | a member has two links, or none | the same tests, under `onCarriedPoll`. `TestDeskInTheThirdEdition` has version 3's |
| The console's report of voters left in line | a saved result lacks its warning | `TestTheConsolesReportAndArchiveWarnOfVotersShutOut` |
| `falsesum.txtar` | a total that nobody can show passes, or nobody is named | `lostballots.txtar`, and the audit's `false-sum` |
| `resend.txtar`'s "in line" | a saved ballot loses its place | the same steps, by tickets |
| A poll that fails as `NotEnoughOperators` | its audit goes wrong | the request's refusal, and 2.1's archive of such a poll |
| `TestOutages` and `TestBugAVoterWhoWasInLine…`, with paused members | a timely voter is lost, or not told | the same, with paused boxes or with only stubs getting through |
| The audit's forgeries, groups and notes | a forged archive of version 2 passes | the same, on archives that 2.1 exported, in audit/testdata/version2 with that network's keys |
| The audit with members down or wiped | lost ballots pass, or are called a fault | `TestALiveAudit`, with boxes |
| `doctor`'s dead stream | a node that takes no ballots goes unseen | a dead box |

## Dropped

These served only programs of version 2.0: that its audit can read a replacement, and that a pass which has voted is refused with no signed refusal.

The runbook's request for too many batches a second went with that capacity. Its request for too many ballots stays.

These have no successor, though their code still serves polls of version 2:

- a gateway that hides a note of voters left in line from a live `results`, audit or export, and the console's taking up of a late note;
- a watch that invents an anchor, and the explorer's refusal of a spoilt one. Both verifiers still refuse that in an archive;
- the command's own words about spare numbers, and the open bug of an old register in a poll that began with no roll.
