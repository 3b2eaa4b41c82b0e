# What the outside check allows, and does

A checker that excuses too little fails on every run, and is ignored. One that excuses too much passes a broken product. [The manual](../docs/blackbox.md#what-it-excuses) has the main allowances.
These are the finer ones, as the checks so far have left them; [changed-tests.md](changed-tests.md) has what second readers made of them.

Some faults leave it in doubt whether a node is live, and it then owes nothing: one whose links are cut in part or keep breaking, one whose disk is full, hangs or fails, and a replica for 15 s after one of its files was damaged.
A handover counts as one instant's outage, and may pause the ledger for 2.7 s. A leaver's faults count only until its charter has been taken. A failure may be seen 0.7 s later than the promised 2 s, since each node is asked only about twice a second. A replica may exit when its disk is full.

Every other known issue that it meets is a violation. Beyond that it allows only what a promise's own conditions do. A write may be refused as too late only by the rule of the edition in force, and only if a fault held it up.
Within the retention an audit may lack only ballots, and only if [enough disks were lost](../docs/promises.md#audit-ballots-are-kept).
It also allows [what edition 3 narrows](../docs/promise-list.md#narrowed-by-edition-3). A box's disk counts as lost from a fault until the box says that it is level, and for 30 s after its return at most.
A seal must name a gateway whose proxy was dead for 5 s of the last minute. It may name none unless a replica, box or gateway was struck in the last 65 s, or a voter vanished; or that gateway joined or left the settings in that time.
A gateway may also give up as many voters as the cap kept out.

From edition 5 a key is owed only while its shard has Q boxes. A request may be refused as `NetworkFull` if every shard lacked Q at one instant, up to 2 s before it was sent,
and had for half of the last W or had a poll awaiting its seal. Links that only break now and then excuse no such refusal.

Of liars it allows what [SECURITY.md](../SECURITY.md#who-must-collude) does:

- While a replica lies, a gateway's list of all polls, its watches and a poll's progress within a stage are not judged; what the clients make of them is. Its balances, receipts, checkpoints, outcomes and refusals are,
  and so are a poll's stage and an organiser's list. While the lies are to gateways, so is every milestone in the record of a poll that has ended, whether or not its proof was asked for.
- While a replica lies to its peers, and until the runbook has been followed, the checker takes the ledger to have no quorum. That is over half of the run `lying-peer`, and every close in it. So in that time:
  - No ballot is owed a receipt, and those with tickets may be lost, unless the ledger is back 2 s before the close + G (P10, P17). The result must still warn of them, and may be cut short (P21).
  - A poll may fail as `LedgerUnavailable`, or as a timeout that names live members (P4, P33). Its seal and its failure may come late (P5), the log may stand still (P7, P34), and a write may expire (P25).
  - Nothing that a replica answers is judged, be it a read, a checkpoint or the outcome of a write. Nor are any watch, any final record that is read then, or a gateway's list of all polls and progress within a stage (P1, P8, P27, P28).
    A gateway's balances, checkpoints, receipts, stages, organisers' lists and answers to writes are judged, and so is all that is read afterwards.
  - An honest replica may go astray, and have its data folder and its floor deleted. If fewer than Q are left, the ledger may need a reset. Nothing that a gateway confirmed may be lost by that.
- A poll that a lying gateway holds may be sealed as late as the close + G, and be cut short. One that has its key may have any gateway named as out of reach.

## Each menu and flag

| Menu or flag | What happens |
|---|---|
| `crash`, `gateway`, `gray`, `outages` | nodes are killed, paused, stopped or restarted, up to all at once |
| `disks`, `flaps`, `keys` | data folders are lost, old, damaged or full; nodes are killed as they start; operators lose keys |
| `cuts` | links are cut, one way or both, or keep breaking |
| `syncs`, `power` | a node's syncs hang or fail; it is killed, and loses what it had not synced. These need seccomp's listeners, of Linux 5.5 |
| `reads` | one read fails as a node starts; all its reads fail; some give a flipped bit. The files stay sound. These need Linux 5.19 |
| `clocks` | one replica, one gateway or a whole committee is from 5 s to 40 days off. The script builds the product for this on a package `time` that can be set |
| `floods` | a stranger makes costly and useless calls without a pause; with `-strangers`, from up to 24 addresses |
| `-liar` | a proxy at one gateway's address refuses, stalls, replays, edits and forges its answers to the clients, holds some voters for ever, and gives others false pauses or room |
| `-lying-replica` | a proxy with one replica's key does the same to gateways and operators, edits their watches, signs false refusals and serves a page |
| `-misuse` | that gateway also uses its key: it signs tickets for ballots that it drops, and beats that hold polls, clear them early, push out its real run or accuse others. With the keys of Q − 1 boxes too, it forges `Held`s, and offers bundles of rows that nobody cast |
| `lie-leader`, `lie-follower` | a replica lies to its peers for some seconds. `liar_peer.go` lists the ways. It is then stopped, and the runbook is followed |
| `-errands` | `poll create`, `poll issue` and `poll invite` are killed halfway and run again, and the mail server hangs up |
| `-console` | the console launches polls, mails links, adds voters and replaces links. It is killed halfway, and restored from backups, on its own computer or a new one. Each voter must have been mailed one good pass |
| `-two-consoles` | two copies of a console launch one draft, add voters and replace links at the same moments, and are killed halfway |
| `-reminders` | a reminder falls due while its console is shut or starting. Just those who have not voted must get it, with their good link |
| `-lost-replies` | half of the replies to the writes of commands and of the console are lost |
| `-pages`, `-module` | some voters use the voting page in Chromium, and may open it again while they have only a ticket; some use the JavaScript module in Node |
| `-slow-links` | some voters' links slow to 64 kbit/s once they have opened the poll, and a result is read at 400 kbit/s |
| `-slow-reads` | voters are slow to open their poll, and so misjudge their link |
| `-user-clocks` | `transfer` and the console have a clock that is up to a day off, and another when they are run again |
| `-from` | a network of version 2 is killed under load, and upgraded, with a replica and two operators 20 s late. Organisers begin polls with one build and finish them with the other |
| `-loss` | the run begins with a reset with loss, under load, and goes on in the new era. That loses a poll, a result, ballots, a replaced link, and a payment for which another was refused. Each is then tried again. One replica takes no part, and returns with the lost log |
| `handovers` | a keeper retires, is lost and barred, or is added, about a close. In `fumble` a replica is killed meanwhile. Leavers' disks are destroyed as soon as `finish` agrees |
| `-meeting` | motions on one standing roll are closed early, by rival moves, or early and then later. Members join, get new links and change their votes as those close |
| `-union` | elections with a regional contest, proxies across regions and paper ballots, by commands that are killed halfway. A proxy is withdrawn, or all lapse, in mid-election |
| `-rolling` | a network of version 3.1 is upgraded one node at a time, each gateway and replica about a close, amid the other faults |
| `-retention` | history is dropped during the run, while every node is asked for old receipts and rows. Then replicas and boxes are wiped, and all is read again |
| `amend-leader`, `changes` | the settings are changed while nodes are killed. In `changes` two proposals race for one number, to add or drop a gateway and change a price, and their commands are killed too |
| always | some voters send a stub and upload after the close, vanish, show false tickets, change their vote twice at once, or vote again with a new pass. Two polls share a standing roll, and some move their close at the last moment. A fault of a replica's disk strikes its box's folder too |
| `boxes`, `boxdisks`, `boxsyncs` | the same faults strike one box, Q − 1, or a whole shard. With `-shards`, each box is a process of its own |
| `away-committee`, `unplug-gateways` | every member is off, and just t return; the proxies before the gateways hang up, or answer 502 |
| always | each write goes to two nodes at once, and some again after they expire; `vote` and `transfer` are killed halfway; ballots are doubled, spoilt, late and revoked |

Of the product it uses the command, the HTTP API, the page, the module, the calls of the console's page, packages `api` and `client`, and in `voter.go` the ballot maker and caster that `client` wraps.
To lie to peers it also knows the framing of their streams and entries.
Each result is read with the Go client and with `results`. Each poll is audited twice, the second time with every operator wiped and off, and Q − 1 boxes of each shard gone; once those are refilled, it is audited without Q − 1 again, from the other end.
It adds up votes, hashes the log and the rows, and checks the signatures of checkpoints, refusals and charters itself. Its networks price ballots' room high, so that keepers' pay shows.
