# Paper ballots and proxies, tried together

Somebody who built neither [paper](paper.md) nor [a proxy's end](proxies.md) tried them, from the guides and the commands' help, and read their code. The trial began on f52670f0, and took in each mend as it landed.
Every figure equalled a separate count, and nobody was made to count twice. Eight faults were mended.

## What was run

A `devnet` of the standard profile, with 4 replicas, 4 boxes, 2 gateways, 12 operators and committees of 5, on four crowded cores. The rolls were generated, with member numbers, namesakes, shared addresses, French headings and two languages.

| Run | What happened in it | Found |
|---|---|---|
| An election by commands: 3,000 weighted members, 5 contests, 67 online and 347 struck off | A replica, a box and an operator were killed. Members changed a vote, got a new link, left, came back, moved, joined and changed weight, before the close and after. A proxy voted in a regional contest, and two lapsed. Each of those members sent a paper too | The same 20 papers set aside as by our model. Online, paper and combined totals equal. Both audits pass |
| An election in a shared console, in Chromium: 4,000 members, 5 contests, locked, 53 online and 532 on paper | The same three kinds of node were killed. A holder of three proxies in three regions read the page in French, and one proxy was withdrawn while they reviewed. The console was killed five times while it signed. A backup was restored elsewhere | All 30 totals equal. Both audits pass. Each kill left the old count or the new, with its own results |
| 12 members, who leave, join and move until a contest's turnout is 100% | A motion of the whole roll | The return is taken, and both audits pass |
| A weighted meeting by commands, past `--until` | An end that was moved, a close that was moved past it, an old register, a restart of every node, and proxies given again | Three motions equal. Both audits pass. No ended proxy voted or came back |
| A weighted meeting in the console, with attendance | The console was dead when the meeting ended, and a proxy voted a second before | Attendance and the motion equal. The givers got links at its next start |
| The help desk and the scrutineer, against each route for paper and proxies | | As the guide says |
| 45 variants of a list, and a workbook with a title | | 40 the same, 4 refused with a cause, 1 emptied on purpose. The workbook is read |

Online results do not say how many left a pick with `min: 0` blank, so that figure was not compared.
The first election was abandoned. A gateway was among its kills, and with two named and one dead, `roll replace` refuses, as it says it will. Its 60 voters were all confirmed.
Not tried: mail, attendance with commands (which have only `--present`), and paper after a reset or the retention.

## What was mended

| Fault | Cause, and mend |
|---|---|
| **Two deputies overwrote each other's paper.** One's totals were signed for the other's list, and the other's then replaced them unasked, which changed the winner | These forms had no version, as the console's others have. Now they do |
| **The console certified a count whose list had changed since** | It now asks for a new signature |
| The console refused a list under the roll's own heading for member numbers | Only a register kept the headings. A console now reads them from the roll's file |
| Where surnames are headed "Name", a mistyped number struck off another member unnoticed | The general heading outranked the roll's own |
| Go passed five spellings of `paper.json` that the second verifier faults | It now takes one spelling, as for an archive. Of 16 files, both take the same three |
| The second verifier called a paper poll's online result established | It now says that this decides nothing alone |
| A chair could extend a motion past the proxies' end, which cut holders off with no warning | The console asks for a later end first |
| `vote --for 1009` did not know member 001009 | It compares as the roll does |

## The rule for a proxy's end

No fault was found in the rule.

- **A moved close.** The audits use the last close, and the ledger that of the moment. They differ only for a row after the end, in a poll that closed by then. That close has come, and cannot move.
- **A restart.** With the count of a roll's proxies left out of `Restore`, the rule's scenario fails. So it is tested.
- **A generation.** 3.1 would have to replace one link 65,534 times to reach a proxy's kind, and then the roll has no end. An old register takes up no proxy's generation, since the list's digest covers who holds it.
- **`findLapsed`** reads the applied time before the end, and both before the rows, and takes Q replicas' word. That was only read.
- **Tools of 3.1** refuse a paper poll. After a proxy both full audits fault a poll, but `results` and a quick audit pass one, and say that they take the ballots on trust.
  Its Go library gives a giver the proxy's pass. That was cast, and the holder's was then refused, so it counts once.

## Seen, and left

- `poll extend` does not warn that a close is after the proxies' end.
- Ending the proxies by hand between a motion's close and its seal would refuse their ballots that are still on the way, as any withdrawal does. A page that is reloaded then may not send them again. Both were only read.
- Neither audit asks whether a voter number that is struck off was vacant. The desk and the libraries do, and the audits bound how many there are.

## Times

[Paper's](paper.md#times) were known. These are of proxies, in single runs on the same crowded cores.

| To give one | 1,200 members | 120,000 |
|---|--:|--:|
| The command, which takes as long to replace a link | 0.4 s | 1.2 s |
| Go | 0.02 s | 0.02 s |
| JavaScript | 0.06 s, over 400 | 0.25 s, over the first three |

The worst gap was the holder's page. It read the roll's whole history once for each proxy, and again at each motion. It now reads it once for all, and later only what is new.
With 20 proxies in hand, of 400 on the roll, in three runs each:

| | Reads of the roll | Their bytes | Until the ballot shows | The page's processor time |
|---|--:|--:|--:|--:|
| Before | 328 | 16.2 MB | 5.0 to 5.1 s | 6.2 to 6.4 s |
| After | 24 | 1.2 MB | 2.7 to 2.9 s | 2.4 to 2.7 s |

Three reads still begin together when the page opens. The console's proxies were not timed.
