# Fifty thousand ballots a second

**The problem.** `nation` had never been run. It is 7.8 million ballots in 200 s, of which 10,000 a second go into one poll for a minute, while a gateway, a keeper and the leader die.
It needs over 1,000 cores, and 316 core-hours were left. That is one whole run and a few small ones.
**It has been run four times, and failed each time. [A half of it](#half) passes the checker, and misses the targets for receipts.**

## The questions, written before each cluster

1. **Does one shard of the largest machines, of eight cores, take 10,000 a second?** Making those ballots alone takes over 60 cores.
2. **What do 36 gateways and 14 shards cost the log, and do they recover from 11 s without a quorum?** A sixth of the rate gives nearly as many bundles, and as many followers. It runs straight after the first, on the same machines.
   The first collapsed and the second never began, so a second cluster asks both in one run, with the first mend, and with rounds of 200 ms.
3. **Does `outages` pass with packets of 1,500 bytes,** now that [its cause](bugs/pause-leaves-no-time-to-be-counted.md) is mended? One machine has no real power cuts.
4. **Does `nation` pass?**
5. It did not, and 73 core-hours were left. **Does a quarter of it pass, with the same polls and faults, and 2.5 times the gateways for each voter?** That takes 500 cores, and is the most that is left to us.

The toy profile looked like a cheap way to load the log in full. On one machine its ballot still cost the nodes 6.4 ms, so that was dropped.

## Rehearsals

Machines had eight cores, the most that a cluster gives, and were 80 ms apart. There were four keepers, of whom three sign. Each figure is from one run.
None was run to its end or checked: rates are one voters' machine's, times their number.

| | First | Second | Third |
|---|---|---|---|
| Load | 10,000 a second into one poll, for 45 s | 600 polls, and 11 s without the ledger | both, and a keeper killed |
| Gateways; shards; cores in all | 8; 1; 248 | 36; 14; 248 | 36; 14; 440 |
| Build | 45faed55, with the mend of pauses | the same | that, with the mend of reads, and rounds of 200 ms |
| Outcome | **a collapse** | **never began** | **469 of 601 polls got no key** |
| Core-hours | 12 | 11 | 34 |

**The first** took 5,400 a second at best, and then about 200, with every machine partly idle. That was [a fault in the gateway](bugs/turns-to-read-leave-processors-idle.md), and is mended.
A box also spent 0.7 of a core, in one goroutine, on writing 150 MB a second. We take that for a fresh virtual machine's first touch of each page. Later runs dropped full segments from the page cache, and then 220 MB took 0.4.

**The second** was our mistake. We gave it 25 s to come up, funding 600 polls took longer, and we did not look until its end. Coming up takes 36 s.

**The third** had all 500 operators on one machine, which ran out of processors and then of its 32 GB. That too was our mistake. The large poll had its key, so it still answered most of the questions:

- **A shard of eight-core boxes takes about 6,500 a second.** With a keeper down, a box used 4.5 cores, or 0.69 ms a ballot, and its machine's tunnel 1.5. Over half of the box's time was checking, and no function had over 13%.
  A poll lies in one shard, so 10,000 a second needs larger machines than these.
- **The overload cost only time.** Receipts stayed near 8,000 a second, in all polls, while over 150,000 voters waited, at about four gateways each.
- **The mend of [the day's collapse](the-day-on-shards.md) held.** With that crowd waiting, all replicas were paused for 11 s. Within 5 s of their return, receipts were at their old rate. But only 1,500 new voters came each second by then.
- The leader's machine was a third busy, at 700 bundles a second with 92 followers.
- Before the spike, at up to 2,000 a second, receipts took 0.57 s, with a p99 of 0.8. The day's took 0.78 and 1.17, with rounds of 400 ms.

**Rounds of 200 ms were not kept** for over eight shards. They would double `nation`'s bundles, to over 2,000 a second, and the killed keeper has 30 s to get level before the leader dies. The large poll would miss the p99 either way.

## Power cuts again

`outages` ran once with f86a2690, on the same machines and with the same faults as when it failed, for 6 core-hours. **It passed.** The second wave's last seal came after 6.9 s of the 7.5, and all but 34 of its voters had their receipts within 5.5 s.
The hosts took 8.5% of the time, against 25% before, but the crowd was served no faster: it was gone at 63 s in both.

## The whole

One run, with dec08767 and 14 shards, since 12 would have filled a disk. It had 176 machines: 4 replicas, 56 boxes, 32 gateways and 72 for voters, of eight cores, and 12 of four for the operators.
Boxes had `--reserve-gib 1`, gateways `--rate 0`, and TCP no slow start after idling. **It failed.** These are from a ninth of the voters, and leave out those who were still waiting at 178 s.

| Seconds | What began | Receipts a second | In the large poll | Median wait; p99 | Gateways tried |
|---|---|--:|--:|--:|--:|
| 45 to 70 | 41,000 a second | 40,900 | 340 | 0.88; 1.5 | 1.0 |
| 75 to 100 | 51,000, and a gateway down | 43,900 | 5,300 | 1.2; 12 | 1.3 |
| 100 to 110 | a keeper down, whose replica led | 36,200 | 5,000 | 2.6; 12 | 2.2 |
| 110 to 120 | | 31,000 | 5,800 | 8.4; 20 | 4.7 |
| 120 to 135 | it is back | 24,800 | 5,100 | 23; 43 | 7.5 |
| 135 to 150 | 41,000 again | 21,800 | 4,400 | over 35 | 9.2 |
| 150 to 175 | the next leader down | 16,800 | 2,400 | none answered | |

[The gateways' lag fed itself](bugs/lag-feeds-itself.md), which is not mended. About 2.4 million voters were waiting at the close, and the 30 s until the seal would have served a sixth of them.
We stopped it there, to keep enough for a smaller run. So no poll was tallied, and **the checker has not seen it.** It took 180 core-hours, of which a third went on starting the machines and copying the build.

- **The log was not the limit, as we had feared.** At 41,000 a second and about 1,400 leaves, the leader's machine was 65% busy, and the followers' 30 to 37%. Later they reached 87%, with over a quarter of a replica's time in `GetFates`.
- **The killed replica took 40 s to serve again,** so it was not level when the next leader died, 30 s after its start.
- **The large poll's boxes were only 55% busy** at 5,300 a second. So the rehearsal's reading, that their processors are the limit, is at best part of it. We did not find the rest.
- The p99 was over 1 s before any fault, on machines that were half idle.

**Wrong guess:** that gateways which are half busy have enough to spare. The third rehearsal had the same crowd, and survived a longer outage, but it had a twentieth of the other voters. A fault makes each of those send four requests too.

## A quarter

`nation-quarter` has the same polls, operators and faults, with a quarter of the voters, 4 shards and 20 gateways. It ran once, with the same build and settings, on 496 cores, for 64 core-hours. **It passed,** with all four faults landed.
[The manual](version-3-many-machines.md#the-whole-day) has its figures. There was time to audit only 60 polls, drawn at random. Here and in `outages` the lab's auditor was built to fetch 1,024 ballots at once, and not 192.
That took the audit of `outages`' largest poll from 78 s to 24, and is not in the product.

| Seconds | 45–70 | 70–90 | 90–100 | 100–120 | 120–133 | 133–150 | 150–165 | 165–195 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Down | | a gateway | | a keeper | | | the leader | |
| Receipts a second | 10,200 | 12,100 | 12,700 | 12,600 | 12,600 | 10,300 | 10,200 | 10,100 |
| Their p99 | 0.82 | 1.15 | 1.87 | 1.25 | 1.45 | 1.61 | 1.39 | 0.87 |

**With nothing down the p99 was 1.42 s, which misses the target.** It is under 1 s only if the times after the gateway's and the keeper's return are left out too. The three gateways that we looked at were at most 36% busy.

All these runs took 308 of the 316 core-hours.

## Version 4

**The question, written before the cluster.** Now that [a voter waits at two gateways at most](voters-wait-at-two.md), does `nation` pass with the 32 gateways with which it collapsed? And what holds the large poll's boxes at 55%?
Making its ballots alone takes over 300 cores. A part of it would not fill the replicas, or keep the large poll's share of the load.

**It fails again, less steeply.** It ran once, at ff1531a2, on 1,312 cores for 196 core-hours: the same replicas, boxes and gateways, with eight machines for the operators and 64 for the voters.
Prices and capacity were relaxed, as the lab does by default, boxes had `--reserve-gib 1`, and gateways `--rate 0`. All four faults landed.
The polls were sealed at their last moment, 30 s after the close, with about two million voters waiting, and results began to come. We stopped there, so **the checker has not seen it.**

| | |
|---|---|
| It took | over 230 s, for about 5.8 million of the 7.8 million receipts |
| The limit | the 200 s in which the voters come. At the 2.6 ms that a ballot cost a gateway here, 256 cores could take twice the peak |
| Half, 90% and the last of the receipts | 131 s; never; never |

The rest is from ten of the 64 voters' machines, and leaves out those who never had an answer. Waits are outside the large poll.

| Seconds | What began | Receipts a second | In the large poll | Median wait; p99 | Gateways tried |
|---|---|--:|--:|--:|--:|
| 20 to 30 | | 19,800 | 310 | 0.92; 1.6 | 1.0 |
| 45 to 70 | 41,000 a second | 39,900 | 320 | 1.2; 4.4 | 1.2 |
| 80 to 100 | 51,000, and a gateway down | 36,100 | 4,700 | 2.6; 17 | 1.6 |
| 100 to 120 | a keeper down, whose replica led | 31,300 | 4,100 | 8.7; 28 | 1.9 |
| 120 to 150 | it is back, and then 41,000 again | 31,300 | 4,600 | 17; 41 | 2.0 |
| 150 to 165 | the next leader down | 28,400 | 3,100 | 23; 50 | 3.0 |
| 165 to 200 | | 20,000 | 1,200 | 35; 69 | 8.8 |
| 200 to 230 | the close | 4,600 | 160 | 58; 104 | 11 |

| Share of their cores, from 80 to 100 s | Computing | Sending | On disk | Taken by the host | Waiting |
|---|--:|--:|--:|--:|--:|
| Gateways | 35 | 22 | 0 | 16 | 27 |
| The large poll's boxes | 24 | 23 | 1 | 19 | 34 |
| Other boxes | 15 | 15 | 1 | 12 | 58 |
| The leader | 41 | 19 | 0 | 0 | 40 |
| Voters | 54 | 16 | 0 | 9 | 21 |

**The gateways are the limit, and they leave processors idle.** From 80 s to the close the median gateway took 3.2 to 3.4 of its eight cores, whatever it was offered, and none of the 32 took over 4.1.
One took 3.4 with 2% taken by its host and 36% idle, while 508 of its 512 connections waited for a turn to be read. So we take the turns themselves for the cause, [as once before](bugs/turns-to-read-leave-processors-idle.md). That is inferred, and was not reproduced on one machine.
Each read takes a place in `limit.Queue`, an upload makes about ten, and a look gives out at most 32. Looks come about once a millisecond, and sooner only when no goroutine at all waits for a processor.
That would allow some 30,000 reads a second, which is about what came. A place for each request, and not for each read, is the first thing to try.

**That is also why the large poll's boxes are half idle:** they are sent no more. At that time its voters' median wait was 6.0 s, and that of the other shards' was 3.8 to 5.4. By a voter's first gateway it went up to 24 s.

**The last were last because of their gateways.** Before any fault, the hosts took 18% of the gateways' time, and up to 56% of one's. Ten gateways then had a p99 of 7 to 31 s, where the next four had about 3.

- The bound of two gateways held until about 150 s. Once receipts were over 20 s late, voters went on to nine, and receipts fell again.
- The leader sent 530 MB a second and the followers about 40, which we take to mean that all 88 gateways and boxes read the log from it. That is near the most that these machines were seen to send.
- Under the overload `GetFates` took 18% of the leader's time.
- The lab was a limit too: from 80 s on, a hundredth of the voters left 4 s late or more.

## Two gateways

**The question, written before the cluster.** [Turns are now given earlier](turns-to-read.md). Does a gateway of eight cores now fill them, and does it take the 1,650 ballots a second that `nation` asks of it?
One machine never showed the stall in full. Two gateways, with the same 512 connections each and a ramp to 3,200 a second each, should say, on 100 cores.
They were asked again once a turn was good for eight reads, and a third time after those runs had shown thousands of requests waiting at one lock.

The ramp took 80 s, over 100 polls in two shards, with no fault and no false ballot. Each row is one run. The three clusters took 53 core-hours, and only rows of one cluster share their machines.

| Cluster; build | The close, after the ramp | A gateway's best five seconds | At 3,050 offered | Its cores then; idle; taken by the host | Most at the desk's lock |
|---|--:|--:|--:|--:|--:|
| 1; without the earlier turns | 15 s | 2,330 | 1,080 | 3.1; 35%; 6% | |
| 1; with them, 288f64f1 | 15 s | 2,200 | 1,500 | 4.6; 17%; 5% | 1,040 |
| 2; a turn for eight reads, 1ce5bc88 | 15 s | 1,570 | **270** | 5.1; 17%; 2% | 9,970 |
| 2; the same | 60 s | 2,090 | **510** | 5.0; 15%; 8% | 9,730 |
| 3; and [a slower pace of pauses](what-crush-lost.md), 367048e7 | 60 s | 2,190 | 1,460 | 4.9; 15%; 3% | 1,750 |
| 3; and the lock's waiters are counted | 60 s | 2,030 | 1,520 | 4.1; 22%; 9% | 0 |

The best is of the ramp. In the third row one gateway's host took 40% of its time until then. We spoiled two more runs: one's voters' histories were deleted before they were copied, and the other's machines had different starts.

**Below its limit a gateway spends 0.8 ms on a ballot, and takes about 2,100 a second, with half of its machine idle.** Its writes to the boxes were blocked there, so we take the tunnel for that limit. It carries 100 KB for each ballot.

**Past the limit it takes less, for three times the processors.** Every voter who is turned away sends stubs to both gateways, and comes back. That made 6,000 to 11,000 stubs a second at each, for about 0.4 ms apiece. With the tunnel's 1.4 cores, the machine is then full.

**Longer turns first made that worse.** A request takes the desk's lock about eight times. The queue counted only goroutines that were ready to run, so with thousands at the lock it saw an idle process, and let more in. Stores, beats and the log's reader waited in the same line.
Now those who wait for that lock count as part of the crowd, and a held request no longer takes it. We also found that an upload over HTTP/2 was never seen to end, so each that was held for 400 ms kept a goroutine, which took the lock too.

**Wrong guess:** that the lock was the whole cause. The control shows that the slower pace gave nearly all of the rate back. Ours empties the lock, and its gain in rate is within the noise.

## Half

**The question, written before the cluster.** Does half of `nation` pass the checker with half of its gateways and shards? The two gateways do not predict that the whole meets its p99. They had no faults, no false proofs and a short log, so they cannot say more.

**It passed the checker, and missed the targets for receipts.** `nation-half` ran once, at 9bf66d3e with the mend of the lock, on 816 cores for 119 core-hours: four replicas, 28 boxes, 16 gateways, six machines for the operators and 48 for the voters.
These processors were older, with no AVX-512. Settings were as for the whole. All four faults landed, all 601 polls were complete, and 12 drawn at random were audited.
Of 3,889,359 voters 784 were lost, none of whom began over 0.1 s before the close.

| Seconds | What began | Receipts a second | In the large poll | Other polls: median; p99 of each ten seconds; the longest |
|---|---|--:|--:|--:|
| 40 to 70 | 20,300 a second | 20,300 | 170 | 0.76; 1.9, 1.5, 1.5; 3.4 |
| 70 to 100 | 25,400, and a gateway down | 24,000 | 3,900 | 0.80; 1.4, 1.6, 2.4; 3.7 |
| 100 to 120 | a keeper down, whose replica led | 23,200 | 3,000 | 0.88; 2.3, 2.0; 19 |
| 120 to 150 | it is back, and then 20,300 again | 23,100 | 3,000 | 0.85; 2.5, 2.1, 2.5; 24 |
| 150 to 170 | the next leader down | 21,900 | 1,900 | 0.90; 3.3, 2.5; 19 |
| 170 to 200 | every voter sends two stubs | 20,700 | 450 | 0.89; 2.8, 1.5, 1.6; 5.7 |

| Share of their cores, until 90% of the receipts | Computing | Sending | On disk | Taken by the host | Waiting |
|---|--:|--:|--:|--:|--:|
| Gateways | 22 | 21 | 0 | 4 | 52 |
| Boxes | 18 | 16 | 1 | 4 | 61 |
| Replicas | 16 | 12 | 0 | 6 | 66 |
| Voters | 37 | 10 | 0 | 4 | 49 |

Half of the tallies were checked after 2.5 s, 90% after 3.9, and the last after 31.2, where the round trips need 0.7.

**The last was last because of the gateway that had been restarted.** It awaited 24 voters of the large poll until the last moment, and gave up 44, though every timely voter had had a receipt for half a minute. So that result warned in vain.
A gateway that has not seen a poll's whole log asks the ledger about each of its voters. It asked about 256 of a poll at a time, with 600 polls taking turns, and kept a question even when the log had answered it.
Those who sent again a ballot from before the restart can be settled only by asking, and waited behind the rest. That is inferred from its 568 waiting polls and 97 unsettled bundles. A question is now dropped once the log has the voter's row.

## The whole, again

**The question, written before the cluster.** Half passed, with its gateways over a third idle. Does the whole? The replicas and the large poll's shard do not divide their work, so no part can say.

**It failed, and lost 1,909,133 voters who were owed a receipt.** It ran once, at 86d9d2f0, on 1,504 cores for 300 core-hours, with the same replicas, boxes and 32 gateways as before, and 88 machines for the voters.
This time the checker saw it. All four faults landed. All 601 polls were sealed at their last moment, were complete, and warned. Of 7,699,433 voters 5,525,680 had a receipt.

**No answer was wrong.** The checker also says that 546 tallies differ from the acknowledged votes. That is because 24,005 submissions were counted, and still had no answer when the lab gave up, 95 s after the seal.
A separate script matched every submission against the ledger's lists. Every receipt's ballot was in its sum, no counted ballot had been refused, and all 601 tallies equalled their listed ballots. One poll was audited; seven more audits were drawn, and left no record.

| Seconds | What began | Receipts a second | In the large poll | Others' median wait | Gateways tried |
|---|---|--:|--:|--:|--:|
| 40 to 70 | 40,700 a second | 38,300 | 330 | 1.1 | 1.2 |
| 70 to 100 | 51,000, and a gateway down | 44,300 | 4,200 | 1.1 | 2.2 |
| 100 to 120 | a keeper down, whose replica led | 24,400 | 1,800 | 5 to 13 | 5.1 |
| 120 to 140 | it is back, and catches up until 146 s | 19,400 | 1,400 | 27 | 6.8 |
| 140 to 160 | 40,300 again, and the next leader down | 34,200 | 1,500 | 11 | 5.8 |
| 160 to 180 | the close comes near | 23,100 | 660 | 29, or never | 12 |
| 180 to 200 | | 10,900 | 290 | never | 14 |
| 200 to 230 | the close | 6,500 | 150 | | |

Waits and gateways are of the voters who came then, so the gateways include those that they tried later.

| Share of their cores, until 90% of the receipts | Computing | Sending | On disk | Taken by the host | Waiting |
|---|--:|--:|--:|--:|--:|
| Gateways | 27 | 19 | 0 | 18 | 37 |
| Boxes | 12 | 13 | 1 | 11 | 64 |
| Replicas, with one dead for a fifth of the time | 28 | 14 | 1 | 17 | 40 |
| Voters | 34 | 15 | 0 | 15 | 36 |

Half of the tallies were checked after 32.5 s, 90% after 33.7, and the last after 47.7. The seal was 30 s of each.

**The hosts took four times as much as in the half.** Before any fault they took over 30% from eight of the gateways, and over half from four. The lab was a limit too: seven voters' machines were 6 to 74 s late before the keeper died.

**The replicas began it.** With one dead the other three must all sign, and two of those lost 32 and 36% of their time to their hosts. The leader was 14% idle and had calls waiting, while the boxes were 70% idle. Receipts halved at once.
A sixth of those replicas' time went on `GetFates`, a minute before any close was near. Only the restarted gateway has a reason to ask so much then, but we did not see who asked.

**The gateways finished it.** About 1.6 million voters were waiting when the close came near, and each then [tries more gateways](voters-wait-at-two.md). One gateway had 115,000 waiting, refused stubs for want of memory, and had 59 ballots in its line, where it had had 2,300.
A gateway that is behind gives room to few ballots, so that stubs are dated in time. Here the stubs never ended: they still kept the gateways as busy after the seal. **That is not mended.** A backlog that is not gone 30 s before its close makes the network slower just when it must be faster.

**Why the large poll's boxes are half idle.** In this run, as in the last, they were sent no more than the gateways and the replicas passed. In the half, with all four up, they were 64 to 72% busy at 6,500 a second, with their shard's other polls.
With one down the other three took 4,700, at 52 to 58% busy, while voters were turned away. Every store then waits for the slowest of three, and a gateway lets only a second's ballots be under way. We did not find what else holds them, and had no profile of those boxes.

**Wrong guess:** that a half which passes with room to spare predicts the whole. Its replicas had half of the work, and its hosts were quiet.

| What to try next | Why |
|---|---|
| Larger machines for the replicas, or five of them with three signing | A dead one then leaves a choice of signers, and time to spare |
| Voters who have a ticket do not hurry while two gateways still answer | That is most of the stubs. It was [rejected once](review-of-crowds.md), since faulty gateways can feign a crowd |
| A gateway that is behind keeps a share of its time for ballots | Each ballot ends a voter's stubs at every gateway |
| A restarted gateway reads a poll's counted voters once | It would not ask three replicas about each |

## Version 4.1

**The question, written before the cluster.** Windows now go by the path's delay, a restarted gateway reads its voters once, and uploads pass a backlog of stubs. Does the whole pass, and do its windows or its replicas set the pace? Half of it did not predict the whole before, so the machines are as when it failed.

**It failed again, with about 6.80 of 7.70 million receipts.** It ran once, at af403696, on 1,504 cores for 251 core-hours. Some machines had no AVX-512.
All 601 polls were sealed at their last moment, and completed. We stopped it at 260 s, so **the checker has not seen it.**

| | |
|---|---|
| It took | over 230 s |
| The limit | the 200 s in which the voters come. Before any backlog a ballot cost a gateway's machine 2.9 ms, so the 256 cores could take 1.7 times the peak |
| Half, 90% and the last of the receipts that were wanted | 108 s; never; never |

The voters' columns are from one of their 88 machines, and leave out those who never had an answer. Windows are the median gateway's, and are given as size and use.

| Seconds | What began | Receipts a second | In the large poll | Others' median wait; p99 | Stubs answered a second | The large poll's window | A usual shard's |
|---|---|--:|--:|--:|--:|--:|--:|
| 40 to 70 | 41,000 a second | 40,800 | 350 | 1.0; 4.3 | 9,000 | 160; 4 | 256; 50 |
| 70 to 100 | 51,000, and a gateway down | 44,200 | 3,900 | 1.1; 25 | 56,000 | 145; 143 | 256; 60 |
| 100 to 120 | a keeper down, whose replica led | 41,700 | 3,300 | 1.3; 50 | 97,000 | 132; 125 | 250; 70 |
| 120 to 150 | it is back, and then 41,000 again | 38,600 | 3,200 | 3.1; 55 | 115,000 | 104; 96 | 190; 120 |
| 150 to 166 | the next leader down | 34,400 | 2,900 | 6.9; 47 | 110,000 | 136; 104 | 140; 90 |
| 166 to 180 | voters begin to hurry | 33,000 | 3,600 | 15; 53 | 148,000 | 134; 94 | 125; 75 |
| 180 to 200 | | 18,100 | 2,400 | 34; 49 | 165,000 | 253; 56 | 210; 14 |
| 200 to 230 | the close | 9,300 | 650 | | 160,000 | 294; 8 | 210; 9 |

| Share of their cores, until 168 s, when 90% of the receipts that came had come | Computing | Sending | On disk | Taken by the host | Waiting |
|---|--:|--:|--:|--:|--:|
| Gateways | 30 | 24 | 0 | 7 | 39 |
| Gateways, from 130 to 165 s | 44 | 31 | 0 | 6 | 19 |
| Boxes | 17 | 16 | 1 | 8 | 58 |
| Replicas | 25 | 15 | 1 | 4 | 55 |
| Voters | 42 | 14 | 0 | 4 | 41 |

**The replicas did not set the pace.** None was under 20% idle for long, and a bundle took 0.2 s there, or up to 0.75 in the ten seconds after a death or a return. Four things did, and each led to the next.

1. **From 70 s, single slow boxes.** A store ends with the slowest of three boxes, and all four were asked in turn. One of the large poll's lost 26 to 43% of its time to its host, and its shard took 4,500 a second of the 10,000.
   Another shard took 2,200 of its 3,300, with one box 52% stolen and the other three 70% idle. Until 120 s only such shards' windows were full.
   Late copies were overtaken, so those two boxes kept only three fifths and a third of their shards' stores. We infer that the overtaken stores took over a second, which shrinks a window.
2. **From 80 s, their voters' stubs.** A pause went by the gateway's pace in all shards. So each gateway called back 2,800 voters a second, for a shard to which it could send 140. By 125 s that had filled the gateways.
3. **From 125 s, the windows.** A full gateway's own checks, and an uneven ledger, took stores past their aim of 1 s. Every shard's window fell to about half, with the boxes over half idle. About 600,000 voters were waiting at 166 s.
4. **From 166 s, turns among 704 connections.** Each waiting voter went on to six or more gateways. [Uploads pass stubs](stubs-wait-aside.md), but only on their own connection, and each connection had 64 reads in its turn.
   An upload so waited about 2 s, the gateway counted as behind, and it gave room to one request in eight. By 185 s, 695 of one gateway's connections were no longer read at all, since the stubs had filled the 128 MiB for reading ahead.

**The last were last** because they came in the last 30 s, or were of a slow shard. Four gateways lost 20 to 58% of their time to their hosts for long stretches, and four voters' machines had a p99 lateness of 14 to 28 s.

**Wrong guess:** that the windows or the replicas would be the answer. The windows fell, but only after the gateways had filled.

### What was mended

Each cause was first shown by itself. Each figure is from one run.

**A box that takes twice as long as another over a store is asked last, for 3 s.** These are ballots a second in a model with the real windows, and 32 gateways.

| The four boxes' own rates | In turn | Laggards last | The limit |
|---|--:|--:|--:|
| All 6,000 | 8,000 | 8,000 | 8,000 |
| One of 3,000 | 3,800 | 6,500 | 7,000 |
| One of 1,500 | 1,900 | 6,400 | 6,500 |
| Two of 1,500 | 2,000 | 3,000 | 3,000 |

With one gateway and equal boxes it costs 5%. A mark of one and a half times cost 13% with four gateways, and a memory of 1.5 s cost 18% with one. The slow box fetches later what it was not sent.
The model has no second asking of a late box, so its first column is too low.
**Real nodes did not show the gain.** They were offered 2,000 a second, with one box stopped for half to nine tenths of the time. In three of four pairs the old build kept up too, and in one of those the new one was 3 s slower. In the other, on a crowded machine, receipts rose from 1,100 to 2,000. The slow box's share of the stores fell from 52 to 30%.

**A window is not blamed for up to 1.5 s at the gateway's own checks and at the ledger.** In the same model, with 0 to 2 s at the ledger, the boxes were half idle, and are now over 90% busy. A ballot in a backlog may so take that much longer.
The first version took that time off each store's. That also hid it from the aim, and with syncs of 300 ms real nodes gave half of their rate. It now only ever raises the aim.

**A shard's voters come back no faster than 2.5 times its own pace, or 500 a second.** That should cut the large poll's stubs to a quarter. It is shown only in a test of the pauses. A gateway with one busy shard behaves as before.

**Stubs get one turn at a time, and four times the memory.** Twelve real gateways shared one core, with 48 connections each. 20,000 voters came in 5 s, 30 s before their close.

| | Receipts a second, from 5 to 65 s | All had receipts |
|---|--:|--:|
| 64 reads in a row | 210 | 3,800 had none at 85 s |
| One turn at a time | 320 | at 66 s |
| That, with 3 MiB for reading ahead, which fills | 90 | 13,600 had none at 85 s |

A model of the whole run at a thirty-second of its size had `lab/crowd` with shards, connections and that memory. Its costs were raised by a quarter, until it fell as the real run did. So it shows the mechanism, and predicts little. All its rows have the new pauses.

| The large poll's shard | Turns; memory | Thousands of receipts a second, in each ten seconds from 170 | Never counted |
|--:|---|---|--:|
| 3,400 a second | old; old | 18, 22, 16, 10, 9, 9 | 826,000 |
| 3,400 | new; old | 14, 27, 21, 10, 10, 9 | 707,000 |
| 3,400 | new; new | 14, 27, 28, 28, 27, 23 | 141,000, all of the large poll |
| 6,000 | new; new | 29, 31, 32, 32, 13, done | none |

With costs 35% up and a shard of 5,000, nobody was lost, and with the old turns 283,000 were. To count a gateway as behind only from 1 or 3 s changed nothing.
Up to 1,024 connections are now buffered as trunks, and not 256. That gain was not measured.

**What is left.** The large poll's shard must average 4,000 a second from 70 s to the seal, also while a keeper is dead and nothing can be passed over. The memory is still a cliff, only four times further off.
In three of four gateways at 185 s, 30 to 70 requests were waiting for the desk's lock, and a quarter of each machine was idle.

## Version 4.1, again

**The question, written before the cluster.** The four causes above were mended on models and small networks. Do those mends hold at full size, so that no owed voter is lost? If not, what fills first? The machines are the same again.

**It passed.** It ran once, at 5c6e59c4, on 1,504 cores for 280 core-hours. All 601 polls completed, 7,777,342 of 7,779,021 voters had receipts, and no owed voter was lost.
The 1,661 who were lost began in the last 0.1 s, and each of their results warned. So did 90 that had lost nobody. The lab began 18 more after their close. Four polls were audited in full, and passed.

| | |
|---|---|
| It took | 206.8 s, to the last checked tally |
| The limit | the 200 s in which the voters come, and 0.7 s of round trips |
| Receipts: the best ten seconds | 57,006 a second |
| Receipt wait outside the largest poll: median, p99, worst | 0.9, 3.5, 25 s |
| Receipt wait in all polls: p99, worst | 48, 93 s |

| Seconds after the close | Half of the polls | 90% | The last |
|---|--:|--:|--:|
| Seal | 1.09 | 1.70 | 5.74 |
| Total | 1.72 | 2.00 | 6.02 |
| Shares | 2.55 | 2.90 | 6.48 |
| Checked tally | 2.86 | 3.32 | 6.81 |

| Share of their cores, until 182 s, when 90% of the receipts had come | Computing | Sending | On disk | Taken by the host | Waiting | The busiest machine |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 18 | 19 | 0 | 6 | 57 | 64 |
| Boxes | 12 | 14 | 1 | 6 | 69 | 65 |
| Replicas | 19 | 13 | 0 | 6 | 61 | 45 |
| Voters | 26 | 10 | 0 | 6 | 59 | 88 |

Windows are the median gateway's, as size and use. Stubs are 32 times that gateway's.

| Seconds | Stubs a second | The busiest shard's window | A usual shard's |
|---|--:|--:|--:|
| 40 to 70 | 350 | 161; 4 | 256; 39 |
| 70 to 100 | 30,000 | 282; 258 | 256; 46 |
| 100 to 120 | 48,000 | 249; 232 | 327; 48 |
| 120 to 150 | 41,000 | 307; 281 | 327; 46 |
| 150 to 165 | 48,000 | 274; 202 | 438; 62 |
| 165 to 180 | 86,000 | 423; 5 | 452; 41 |
| 180 to 200 | 103,000 | 423; 3 | 452; 42 |

**One shard set the pace, and neither the replicas nor the other windows.** From 70 s its window was full, as the large poll's spike was more than it could take. That backlog was gone by 172 s, just as voters begin to hurry. The other shards used a fifth of their windows or less, and these grew where they had fallen to half.

**The last were last** because their seals waited, for up to 5.7 s. Half of the last tenth were of the shard whose box had been paused.

**What one run does not show.** The checker has since learned to fail a run in which the lab begins, after the close, a voter who was due in time for a receipt. The histories are gone, so we cannot say whether any of the 18 was such a one.
Hosts took 6% on average, against 4 to 8% before, but we did not look for a box as starved as last time. The backlog cleared with little to spare, so a slower box in that shard could still lose voters. A killed replica took 22 and 33 s to be level again.
