# Faults without root, and load that does not spoil the figures

Figures here were measured on a 32-core machine that was shared with other work.

## Cutting a node off

Firewall rules and network namespaces need root, and the product may have no fault switches. A proxy in front of each
node's port knows whom a connection is for but not whom it is from, so it cannot stop what a node sends. A SOCKS proxy
knows both ends, and `--proxy` is a setting that real operators want anyway. So nodes give their name as the SOCKS user,
and the relay stops copying bytes: connections hang and lose nothing, as when a cable is pulled. Closing them would have
been a far easier fault to survive.

The relay is several child processes. 2,000 operators with a connection to each of three replicas need 12,000 files, and
gateways add thousands more, against a limit of 20,000. `io.Copy` would splice, but it holds a pipe for each direction
for as long as it waits, which triples the files; the relay takes a pooled buffer only when a socket is readable.
Keeping it out of the lab's own process also keeps it from queueing behind the observer's proof checks at a close.

With every connection of 2,000 operators relayed, 6.4 GB cost the relay 22 CPU-seconds, against the nodes' 325. So a
workload without `cut` or `round_trip_ms` relays only the operators' connections, and one without `combiner` none.

## Striking the combiner

The combiner publishes some milliseconds after the t-th share, so a signal sent on seeing that share comes too late. The
lab owns the replicas' keys. During voting it drops the connections of a targeted poll's members, ends their TLS itself
from then on, and holds that poll's Publish calls until the first member in line has been struck. That member's own call
stays held while the fault lasts: a paused process may already have sent it. In `combiners`, 18 of 18 landed, and the
step from threshold to publishing was 0.153 s, which is the first backup's delay.

## An old disk

Copying a folder while its owner writes gives a state that no crash could leave, and the lab would then be testing its own
damage. Freezing a leader for a whole copy would add an election that the workload did not ask for. So the folder is
copied three times while the node runs, and only what changed since is copied while it is frozen. A freeze over 20 ms is
logged as a pause. `disks` had none, with replicas that ended at 370 MB each. Since nobody knows who will lead `age`
seconds later, every replica is copied.

## Voters

In the earlier prototype, making a ballot took 5.4 ms, ten times what checking it did. Made on demand, the surge of `full-poll` (2,000 a second)
would take about ten cores just when receipts are being timed. Made as soon as keys appear, they would take the cores
from the other polls' keys. So they are made earliest first, on a quarter of the cores, only while no poll is making
a key or closing, and within a bound on memory; one that is due within a second is made regardless. `send_lag` reports
what is left: 1 ms at the median and under 10 ms at p99 in `whale` and `disks`.

## Wrong at first

- Network bytes were the machine's interface counters. `disks` reported 51 GB, most of it other people's. They are now
  capped by what the run's own processes wrote, which gave 13 GB; the counters are right only on a quiet machine.
- The lab asked who leads at the moment that a fault was due. A leader "killed at the close" had by then committed the
  close, which is the easier case. Targets are now chosen 0.1 s ahead.
- `wipe` and `rollback` of a gateway failed in the lab, which expected every node to have a folder.

## What the first runs found

No violation by the product, in `smoke`, `combiners`, `disks` and `whale`; in nine workloads written to pair each action
with leaders, all replicas, gateways and members, with 1, 3 and 5 replicas and committees of 2 to 32; in eight random
ones; and in 120 polls on 2,000 operators with 100 of them cut off and the leader killed at the close. They did show
costs. A gateway that is paused just before a close adds 1.1 s to about half of the tallies, since the client gives a
gateway a second before it asks another. An audit waits 30 s for dead members before it says "unavailable".

## Many machines

A coordinator that tells agents what to do would be one more distributed system to debug, and would be cut off by the
very faults it makes. Instead every machine has the same plan and start time, comes to the same targets by itself, and
signals only its own nodes. One machine is the case in which all nodes are local, so both modes are the same code. The
price: a machine takes the leader to be whom a majority names, without asking the leader itself, since another machine
may have struck it a millisecond earlier.

## Why each workload, trial and raid of version 3 was written

| Workload | What it asks |
|---|---|
| `smoke` | a little of everything; part of `make test`, and fits two cores |
| `rush`, `rush-20` | 300 polls on 2,000 operators close in the same second while nodes fail |
| `rush-80` | `rush`, with 80 ms round trips |
| `small-rush` | a fifth of `rush`'s keys and tallies, for six cores |
| `rush-tight` | `rush`, with the nodes on six cores |
| `rush-4` | `rush`, with the nodes on four cores; it does not pass |
| `rush-follower` | 48 polls at a time close at 80 ms round trips, while a follower is paused, killed or split |
| `rush-7` | `rush`, on seven replicas with five signers, two of them down at the close |
| `line` | outages of the ledger and of a committee across a close; a gateway dies at the peak of a surge |
| `gateway-dies` | one gateway of eight dies while one poll takes 2,000 ballots a second |
| `gateways-hung` | three gateways of four are paused through the last 15 s of voting |
| `rush-leader` | `rush`, with the ledger's leader killed at the close |
| `whale` | the largest operator is paused through its polls' key windows |
| `combiners` | combiners die as they are about to publish; one poll is a member short |
| `full-poll` | 50,000 ballots into one poll, with a surge, while members and a gateway fail |
| `survey` | numbers, rankings, budgets, groups and large weights, while operators and the leader are killed |
| `kinds` | what `survey` leaves out: quadratic votes, Borda, ties and "no answer", under the same faults |
| `quiet` | no faults: 5,000 ballots into one poll in 15 s, on 200 operators |
| `disks` | replicas and operators come back with empty and old disks; needs six cores (why) |
| `anchors` | members and replicas lose their memory, or their disks, between the anchors and the close |
| `nationwide` | a million ballots, with 80 ms round trips, on many machines |
| `million` | one poll of a million voters, at 2,000 a second, while members, the leader and a gateway are killed; on many machines |
| `day` | the whole target, 300 polls of 50,000, on many machines; it has never passed. With 32 GiB disks the operators need about 128 |
| `nation`, `nation-half`, `rush-10000`, `outages`, `one-poll`, `scale-N`, `ramp-N` | also only for many machines; see many-machines.md |
| `gateway-at-close`, `replica-at-close` | one gateway, or one replica, is paused, cut off or slowed just before each of several closes |
| `split-at-close` | the leader is cut off from its peers, but not from clients, at three closes with 3 s windows |
| `deadlines-80`, `deadlines-200` | polls must fail on time while all replicas, or the leader, are killed, paused and cut off, with 80 or 200 ms round trips. The second does not always pass |
| `power-cuts` | all replicas, and later all operators, come back a few seconds before a close; `outages` on one machine, at the toy profile |
| `backlog` | all replicas come back 2.6, 2.2 and 1.8 s before three closes, while other polls have time to spare; at the toy profile |
| `mixed-4-of-5`, `mixed-5-of-7` | every kind of question, with groups and weights, while disks are wiped and rolled back at the closes |
| `replace` | twice during the voting, one keeper of four is lost and replaced; at the toy profile |
| `trickle` | 300 polls whose ballots come one at a time |
| `small-crush` | 270 ballots a second in edition 3, with the nodes on one core |
| `crush` | 5,000 ballots a second into one poll at its close, with the nodes on six cores |
| `doors-open` | 60,000 voters, half of them in a poll's first seconds, beside small polls |
| `crowd-`, `stall-`, `small-opening` | [voters with connections of their own](lab-crowds.md#the-workloads) |
| `federation`, `federation-tenth` | 20,000 polls close in one second as nodes die, on many machines; and a tenth of that |
| `brownout` | large committees at 80 ms round trips, with 30% of the operators slow |
| `noon` | 3,000 polls close in one second |
| `union` | one election of 12,000 members: a national contest and nine constituencies, extended and closed together, under faults |
| `elections` | every kind of election, changed votes and moved closes, with faults on boxes |
| `storm` | every kind of fault, overlapping and repeating, on operators, gateways and five replicas |

| Command | What is forced | What must be seen |
|---|---|---|
| `whale` | `workloads/whale.json` | the paused operator is on 40 or more committees, and each gets its key. Their median and worst waits are at most twice the other polls', and 1.5 s |
| `rush` | `workloads/rush.json` | a member publishes every poll before its deadline. The summary's `per poll` row has the bytes |
| `race` | the combiner is killed after the first share; three backups' results are held, and let go together | one wins, and two are told the same result. The log has one result and one payment |
| `orphan` | every member is killed after the t-th share | the ledger publishes at the deadline |
| `threshold` | operators 1-6 are live for the key, 4-9 for the voting and 6-11 for the shares; each window starts one short | a poll completes. Two with short windows (`--window`) fail, by name, and are refunded |
| `repair` | every member is off from the key to the total, and only t return. Then all are wiped, and so is one box that signed for a ballot, and once that has repaired, the other | every owed voter gets a receipt, and the poll completes. The full audit passes while the members and the second box are still down |
| `loss` | every member, and two boxes of three, are wiped at once during the voting | the tally is right. The audit names just the ballots that only those boxes had, and passes once one has its old disk back |
| `secrecy` | folders and logs are stolen, while a second poll stays open over many epochs and all its members restart | t-1 members' open no ballot; t members' open all. After the epoch nobody's open any of the finished poll's, and the open one completes |
| `dishonest-members` | five of eleven forge and replay dealings, shares and results; sign as boxes; and say that they have stored their slices, and then fall silent | each forgery is refused by the check that it was aimed at, and the polls complete. Every share that an honest member sent is of the total, after the close |
| `dishonest-gateway` | one of three lies to voters, readers and auditors; gives the boxes false ballots, and true ones that it never bundles; bends a true bundle, and sends it too late; and forges beats | each forgery is refused by name. A client with only that gateway believes no false key or result; one that knows the others gets the truth, and its receipt |
| `dishonest-box` | one of three signs and keeps nothing; refuses, stalls and misdates; gives false ballots to boxes and auditors; signs for an illegal vote, with a gateway's help; and offers a false total while an honest box is paused | every poll completes with its true total, and every ballot with a receipt is audited |
| `upgrade` | every node of a network with five replicas is restarted in turn, from edition 3 to a build with one more, while 25 polls start and close. Run it in the source, from which it makes that build | no poll fails. The edition begins only after the last replica, gateway and operator, and then the old build refuses to run |
| `flood` | five members, from five addresses, stall some 20,000 requests, stubs and stores among them, and hold 4,500 connections to the replica | the other six complete the poll |
| `siege` | for two minutes, strangers at 256 addresses and one registered operator leave replies, watches and the log's streams unread, stall bodies and stores, send empty lists, false ballots and false stubs, make reads that cost more than their replies, ask for connections to be closed, and hold 11,000 idle connections, while an organiser spends 10,000 coins on junk polls and writes, and has a gateway of its own repeat stores and bundles, and begin run after run. The same polls are played first with no attack. With `--read`, the replies are read | every honest poll completes, no owed ballot is lost, receipts take under twice as long at p99, observers at one address check their results within 3 s, no box keeps a ballot again for each store, and no node passes its memory. The raids follow |

The thief in `secrecy` is told what the members' keys are, and looks for them in every stolen file, as bytes and as text.
So it cannot miss one for want of knowing a format. It does not read memory, or the free blocks of a disk.

| Raid | The attack | What must be seen |
|---|---|---|
| `slices` | a stranger reads the slices of 24 polls of 32 members in turn | a new poll gets its key in its 10 s, and its voters their receipts |
| `lists` | a stranger keeps 1,000 lists under way that match none of 10,000 past polls | the same |
| `casts` | a stranger sends 200 ballots and stubs a second for polls that do not exist, for a minute, at 200 ms round trips | the same |
| `headers` | a stranger's 100 calls a second ask for their connections to be closed | none of another caller's takes 3 s |
| `wordless` | an organiser buys 100 polls of 256 questions with no words | a new poll works, and lists and watches can be read |
| `line` | an organiser's 170 polls send 174,400 stubs, which is more voters than a gateway remembers, and no ballot | the voters of an older poll and of a new one get their receipts at the first try |
| `memory` | 160 gateways of an organiser's polls each send one replica and its box all but the last byte of the largest store, total and beat | a new poll works |
| `disks` | one own gateway stores ballots that it never bundles, and another sends them again, to renew its quota | the box keeps no more than their two quotas, and frees those when its words have run out |
| `repairs` | five strangers ask the gateway and every box for ballots, and read nothing | an auditor gets those ballots, and a wiped box is repaired |
| `junk` | some forty kinds of ballot, stub, store, bundle, beat and total that nobody should send | each gets the refusal that names its fault, and then sound ones are taken |

The soak measures a leak so:

A restart would hide a leak, so from the 6th minute to the 27th, replicas and gateways are only paused, cut off and slowed.
Every 10 s the lab has each node collect its garbage twice, and reads what it holds. The heap is what the collector found live
(`/gc/heap/live:bytes`), which leaves out buffers that lie idle in a `sync.Pool`. For each process that lived through those
21 minutes it takes the least reading in their second third, and in their last. The rise, for each poll that the node served
in that time, must be within these limits:

| Quantity | Limit for each poll |
|---|---|
| live heap, less a replica's bounded caches for verifying and for its database | 4 KiB |
| goroutines; open files | 0.1 |
| an operator's keys and data folders | 2 KiB |
| a replica's folders | 100 KiB at the toy profile, 500 KiB at the standard |

A replica's disk never quite levels off: it keeps each poll's record and log entries for good. Its limit shows that dealings
and proofs, which are several times as large, go. A soak of under 22 minutes is not tested for leaks, and says so.
