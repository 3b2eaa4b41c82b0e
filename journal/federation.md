# Twenty thousand polls in one second

**The problem.** `federation` had never been run. Its 20,000 polls close within one second, as a gateway, a box, the leader and 4% of the operators die.
It passes if nobody who was owed a receipt is lost, and every poll with a threshold has a checked tally within 60 s. The aim is 20 s.

## The questions, written before each cluster

1. **Does `federation` pass on at most 512 cores, and which machines set its time?** One machine cannot say. Its keys alone take about 40 cores for seven minutes, its boxes keep 400 GB,
   and the question is whether four replicas, which do not divide their work, keep up with eight shards that do.

## The machines

Each run is one run, on AMD EPYC virtual machines 80 ms apart, whose traffic goes through tunnels that use their own cores. Packets were up to 60 KB, which flatters TCP.
The first had 480 cores: four replicas of eight, 32 boxes of four, eight gateways of eight, 24 machines of eight for the 2,000 operators, and eight of eight for the voters and observers.

The network was founded with the documented `--capacity=40000 --doubling-polls=625`, and the default prices, least committee, least window and least stake. Only the stake's delay was relaxed, and nobody leaves.
Boxes had `--reserve-gib 1`, since a machine had 24 GB of disk. Gateways had their default `rate`. TCP had no slow start after idling.

A rehearsal with 200 polls on six cores, with the same faults and round trip, passed. It led to two changes in the lab. Each voters' machine now observes its own eighth of the polls,
and the nodes' machines no longer watch every poll, which would have been much of the replicas' load.

## The first run collapsed

It ran at 2c8f55a5, for 145 core-hours. **All 20,000 polls had their keys on time, and only 698 had a result a minute after the close.** The replicas had then lost their quorum.
Another minute later they still had none, and each had 7 to 10 GB. We stopped there.

Two mistakes were ours. The first start allowed 140 s for funding 20,000 requesters, which took 155. And we gave the machines back before we had seen that the requester's history had not been copied.
That one has the polls' records, so **the checker has not seen this run,** and the phases below are from the requester's progress lines and a replica's counters.

| | |
|---|---|
| From the first close to the last tally | never. The limit is 1.7 s: closes spread over 1 s, and 8.5 round trips. The 130,000 shares' cryptography, at 1.25 ms each, is 0.3 s of 480 cores |
| Keys | 48 a second, as requested, with 65 to 96 in the making. So a key took under 2 s on average |
| Receipts before the first fault | 0.73 s at the median, and 1.46 s for the slowest 1% |
| Receipts from 4 s before the close | 0.83 s, and 34 s |
| Seals | about half were applied 2 s after the close, and all after about 12 s |
| Totals | 3% after 10 s, and 15% after 60 s |
| Checked tallies | the first after 21 s, and 3% after 64 s |

| Share of their cores | Computing | Sending | On disk | Waiting | Taken by the host |
|---|--:|--:|--:|--:|--:|
| Until 90% of the keys: replicas | 17 | 13 | 1 | 57 | 12 |
| Boxes | 9 | 12 | 0 | 71 | 7 |
| Operators | 6 | 5 | 0 | 85 | 4 |
| Gateways | 5 | 5 | 0 | 86 | 4 |
| The minute after the close: replicas, one of them dead for 20 s | 50 | 20 | 0 | 26 | 4 |
| Boxes | 5 | 5 | 0 | 86 | 3 |
| Operators | 7 | 5 | 0 | 82 | 6 |
| Gateways | 9 | 8 | 0 | 77 | 5 |

*Computing* is our processes outside the kernel. *Sending* is the rest of the busy time, so it has the tunnels, and the kernel's work on files. Before the close, requests were waiting for their own times. After it, everybody waited for the replicas.

**One thread began it.** Two seconds after the close a replica had 2,400 entries that it had yet to apply, and it applied 400 in the next five. Three quarters of that thread's time went on asking,
of every closed poll, whether it could be sealed. That is 2 µs a poll, and it was asked at every tick and at every gateway's beat. Beats with news come by hundreds a second in a rush.

The rest followed from that.

- A replica that is far behind ends its watches. Each operator then began again, and was sent every one of its polls with a new proof. The cache held the proofs of 3,000 polls, so that took 9 to 24% of the replicas' time.
- Each box offered its totals one call at a time, 2,500 at once, and again when they were late. Members whose shares were late sent them through the replicas too. A replica sent up to 350 MB a second.
- A crowded replica ranks members' calls by a list of the closed polls, which it made again every 100 ms under one lock. With 20,000 polls that took longer than it lasted. So 195,000 calls came to wait for that lock, outside any allowance.
  Go's collector then spent 72% of the time in `adjustsudogs`, which seems to walk all the waiters of a lock for each of them. That is why it never recovered.

| Change | Its own gain |
|---|---|
| From edition 5, a look at the closed polls that leaves 100 or more waiting is followed by a pause of 1 ms for each 50 | By arithmetic, the looks take at most a tenth of the thread, at any size. A seal may come 0.4 s later if all 20,000 wait |
| The rules' agenda is a tree, where it was a sorted list | Moving the list took 0.3 s of the applying thread in the first second of the close |
| Only one call makes the list for ranking, and the others use the old one | No call waits for it |
| A replica keeps the hashes and proofs of 20,000 polls | Not measured by itself |

| Rejected, by reasoning | Why |
|---|---|
| Remember why each poll is held, and look again only when that changes | What holds a seal depends on other gateways' beats, on outages and on the settings. A replica that forgot one case would fork from one that had just restarted |
| A quick test that a poll is surely held, before the full one | It repeats the rule. With default windows a dead gateway holds all 20,000 for 27 s, and even 30 ns each would be a third of the thread |
| Look only at ticks | There are 100 a second in a rush |

**Wrong guess:** that the replicas' work for each poll would be the limit. It was their work for each entry, which grew with the polls. `federation-tenth` and `noon` were too small to show it.

## The second question

2. **With those changes, and totals sent in batches, does `federation` pass?** On one machine the boxes and operators are as short of processors as the replicas, so they never send as fast as they did here.
   Boxes, operators and gateways were mostly idle, so this cluster is smaller.

## The second run stalled

It ran at 24bdc791 on 418 cores, for 97 core-hours, with six cores for each gateway and 20 machines for the operators. **It failed: 1,570 polls had a result a minute after the close,** and we stopped it there.
Until then it had lost no voter who was owed a receipt. The applying thread's own work was no longer the limit.

| | Half | 90% | The last |
|---|--:|--:|--:|
| A poll's key, from its request, s | 2.1 | 2.6 | 6.9 |
| A shard's slowest key | 4.1 | 6.9 | 6.9 |

| Seconds after the first close | 2 | 6 | 10 | 20 | 30 | 40 |
|---|--:|--:|--:|--:|--:|--:|
| Totals | 992 | 1,518 | 1,776 | 3,189 | 4,604 | 4,635 |
| Results | 5 | 874 | 874 | 964 | 1,071 | 1,570 |
| Checked tallies | 0 | 5 | 5 | 823 | 964 | 1,275 |

In those 40 s the replicas were computing for 39% of the time and sending for 16%, and their hosts took 15%. All other machines waited for 67 to 76%. Receipts took 0.73 s at the median, and 1.9 s for the slowest 1%.

**With the leader dead, all three others must sign, so the slowest sets the pace.** Both followers lost 25 to 50% of their time to their hosts, and had none to spare. One had 4,000 entries to apply,
while its applying thread ran for a fifth of the time. So the new leader stamped nothing from 8 to 16 s after the close. Watches ended when they had waited 5 s for a checkpoint, and began again in full. The replicas sent up to 560 MB a second each.

| What that thread waited for, or what took its processors | Change |
|---|---|
| The lock on the list of watches, in two of five looks. It queued there with every watch that began or ended, and with copies of the list of 20,000 busy polls, made up to 50 times a second | The others queue at a second lock first. A list of 20,000 stands for 0.2 s |
| The collector, which was held to a pace of 25% and took 30% of the processors | The pace is 100% where the machine has the memory |
| Watches that began again | An operator says which leaves it has, and is proved only the rest |
| A lock on the replicas' addresses, at which 3,000 calls were waiting | They are read without one |
| Members who asked for each late total | In a rush each asks about one at a time |

**Wrong guess:** that the thread stood in line behind hundreds of watches that had been woken together. The wait for a processor was mostly 12 ms, so having them take turns was not built.

3. **With those changes, does it pass?** The cluster is the same.

## The third run passed, in 29 s

It ran at 7a38248f, on the same kinds of machine, for 95 core-hours. Besides the changes above, a box now gives a slow ledger each total once, and the observer's watch is brief. The changes were not measured one by one.
**All 20,000 polls had checked tallies within 29.1 s. That passes, and misses the aim of 20 s.** Its replicas were luckier too: their hosts took 6% of the close, against 15%.

The checker found no violation, and all five faults landed. No poll failed or waited for a threshold, and 400 drawn at random were audited in full.
Of 369,482 voters 471 were lost, none of them owed a receipt: the earliest sent 1.1 s before the close, where 1.32 s is owed. **3,335 results warned of voters shut out, and 2,886 of those had lost nobody.**

| From the first close to the last tally | Seconds |
|---|--:|
| It took | 30.1 |
| The limit: closes spread over 1 s, and 8.5 round trips. The shares' cryptography is 0.4 s of 418 cores, and fits within that | 1.7 |
| The limit as built: the time for which the busiest role, the replicas, was busy, and those round trips | 14.4 |

| Seconds from the close, or for a key from its request | Polls: half, 90%, last | Shards: half, 90%, last | Operators' machines |
|---|--:|--:|--:|
| Key | 2.1, 2.6, 5.9 | 4.3, 5.9, 5.9 | 4.3, 5.2, 5.6 |
| Seal | 0.04, 2.5, 6.1 | 5.5, 6.1, 6.1 | |
| Total | 11.2, 19.9, 25.3 | 19.7, 25.3, 25.3 | |
| Shares logged | 12.9, 21.0, 28.4 | 21.3, 28.4, 28.4 | 28.3, 28.4, 28.4 |
| Result | 12.9, 21.0, 28.7 | 21.3, 28.7, 28.7 | |
| Checked tally | 13.7, 21.4, 29.1 | 21.6, 29.1, 29.1 | |

| A single request, s | Typical | The slowest 1% |
|---|--:|--:|
| A key | 2.1 | 3.3 |
| A receipt | 0.74 | 2.0 |
| A tally | 13.7 | 26.8 |

| Share of their cores, until 90% of the tallies | Computing | Sending | On disk | Taken by the host | Waiting | Of that, while polls awaited a seal; a total; shares; the check |
|---|--:|--:|--:|--:|--:|--:|
| Replicas, one of them dead for 20 s | 33 | 19 | 1 | 6 | 41 | 1; 32; 5; 3 |
| Boxes | 17 | 17 | 1 | 9 | 56 | 2; 43; 7; 4 |
| Operators | 15 | 12 | 1 | 7 | 64 | 2; 48; 8; 4 |
| Gateways | 12 | 14 | 0 | 11 | 63 | 2; 48; 9; 5 |
| Observers | 13 | 10 | 0 | 4 | 74 | 2; 56; 10; 5 |

Until 90% of the keys, no role was busy for over 29% of the time.

**Machines mostly waited, and polls waited for their totals.** That wait is the boxes' line, which lets only so many polls be between their total and their end. About 1,500 were, each for 1.6 s, so about 900 ended a second.
A longer line would not give much more, since the replicas are next. The busiest machine among them was 77% busy, with five cores for its process, and sent 4.3 Gbit/s. The three that lived worked for about 15 ms a poll between them.

**The last were last because of a fault.** Seven shards ended together. The eighth had lost a box, so each of its other three had to sign every total and hold every share. It had 54% of the last tenth of the polls, and ended over 7 s later.
The last tenth had no more ballots, no larger committees and no more dead members than the rest. The leader's death cost about 2 s.

A poll's whole life cost all nodes 1.1 s of CPU, with its 18 ballots. The close was 105 ms of that. A replica kept 103 KB for each poll.
**A replica peaked at 3.2 GB,** where the manual gave 2 GiB, a gateway at 3.6 GB, a box at 2.0 GB, and the busiest operator, with 1,518 seats, at 0.96 GB.

**Default windows would add time for the dead gateway.** With these, of a minute, a seal awaits a failed gateway's voters for no time at all. With any default window it waits 27 s of served time from that gateway's lapse.
This one lapsed a second before the close, so each poll with a voter missing would have been sealed about 27 s later. That is by the rule, and was not run.

## What stands in the way of 20 s

- The shard with a dead box. Without it the last tally would have come at about 22 s.
- The replicas' 15 ms a poll, which no number of shards divides. Its profile is flat: watches take a sixth, and signatures, writing files and applying about a tenth each.
- All three runs stand alone, on hosts that differ. The second shows that a replica with half of its processors can stall the whole close, and the third did not test that again.

## One shard against two

4. **With boxes the limit, do two shards tally 1.7 times as many polls a second as one?** Six cores of one machine could not say, for the reason below. So each box gets a machine of one core, and the other nodes get 48 cores.

Each run closed 500 polls of 6 of 11 within 0.2 s, with 200 operators, four keepers, no added distance and no fault. They took turns on the same machines, at ff1531a2, for 12 core-hours. All six passed.

| | One shard | Two |
|---|--:|--:|
| Polls tallied a second | 78, 78, 78 | 75, 74, 133 |
| Share of the time that the boxes' cores were idle | 12, 19, 9% | 37, 32, 27% |
| What a replica kept for a poll, KB | 143, 155, 159 | 154, 154, 154 |

**The target of 1.7 times is missed:** one run reached it, and two gained nothing. In those two, all of the last tenth of the polls lay in one shard, which ended 2 s after the other.

**Only two of each shard's four boxes were carriers,** by all signs. Like polls go to the shards in turn, and a poll prefers the box that its number gives, modulo the keepers. So one shard had the odd polls and the other the even.
In the last run the boxes used 1.1, 1.6, 1.2 and 1.7 s of CPU in one shard, and 1.7, 1.2, 1.6 and 1.2 in the other. With four or eight shards, like polls would all prefer one box of their shard.
A carrier on a slow machine then sets its shard's pace: in the second run the host took half of one's time. Hashing the number should mend it, for members, boxes, relays and gateways together. That was not built.
`federation`'s polls differ in size, so they are not dealt out in strict turn.

| Tried first, on six shared cores, with a core for each shard's boxes | One shard | Two | Why it says little |
|---|--:|--:|---|
| 300 polls, at 24bdc791 | 31, 30, 38 | 53, 41, 31 | The other nodes' four cores were full |
| The same, with the boxes stopped for 20 ms in every 30, at 899ef253 | 8.8, 7.8, 7.2 | 9.5, 7.3, 8.8 | The pauses doubled a poll's cost at the boxes, and other work shared the cores |

`federation-tenth` was not run beside version 3.1, for want of a quiet machine.

## Who the 471 were

| In the third run | Voters |
|---|--:|
| They began under 40 ms before the close, so no request could have arrived | 117 |
| They first had to look their poll up, and their ballot then left too late | 295 |
| Their ballot left 40 to 100 ms before the close | 56 |
| It left 140 to 190 ms before, for the dead gateway and one that the seals also call unreachable | 3 |

**The look-ups were a fault in the Go client.** It remembered where 4,096 polls' ballots go, and then forgot them all. The lab's voters share a client, so 58% of the last two seconds' ballots waited for a `GetJob`, for up to 1.2 s.
A voter with a device of their own was never affected. The client now remembers 32,768, and forgets one at a time.

**The warnings follow the rule.** A gateway was absent in the last minute, so every poll with a number that had not voted warns. Most such numbers are the workload's own late and invalid voters.

## Two runs that did not count

5. **Polls are now spread over a shard's boxes, a shard that lags no longer yields, and watches are cheaper. Does that give 20 s?** And are fewer voters lost, now that the lab's client remembers every poll's route? The cluster is as for the third run.
6. **What does the last build give?** The fourth run did not count, and since then the line begins longer and the leader verifies a signature once. The voters get twelve machines of eight cores, so that one poor host matters less.

**Both failed the checker, because the lab sent over 1% of its ballots late.** Each time a host took three quarters of one voters' machine in the last 20 s. That machine also checked its tallies last.
Every poll was complete in both, and no promise was broken. 400 were audited in each.

| | Fourth | Fifth |
|---|--:|--:|
| Build; cores; core-hours | 6d30cf12; 418; 111 | 98e9d4a6; 480; 114 |
| Ballots sent over 5 s late | 4,774 | 4,330 |
| Voters who began after the close, and so are not among the lost | about 6,500 | about 6,400 |
| Lost; owed; the earliest began | 82; 0; 0.1 s early | 132; 0; 0.3 s early |
| Results: half, 90%, last, s | 19.6, 30.3, 34.2 | 15.1, 24.6, 30.2 |
| Checked tallies | 20.8, 32.2, 41.6 | 15.9, 26.0, 36.8 |
| Shards' last totals: the middle one, the last | 30.8, 32.6 | 25.2, 27.1 |
| The limit as built: the replicas' busy time | 20.5 | 18.5 |

| Until 90% of the tallies: computing, sending, taken by the host, waiting | Fourth | Fifth |
|---|--:|--:|
| Replicas, one of them dead for 20 s | 32, 16, 10, 41 | 32, 17, 3, 46 |
| Boxes | 16, 13, 12, 58 | 18, 17, 8, 56 |
| Operators | 17, 11, 21, 50 | 17, 14, 11, 56 |
| Gateways | 19, 14, 7, 60 | 11, 11, 3, 75 |
| Observers | 14, 10, 16, 59 | 9, 8, 17, 67 |

**The shards now end together, and the leader sets their pace.** Its machine was 10% idle, with 5.5 cores for its process, while the followers' were 20 to 50% idle. About 730 polls ended a second in the fourth run, and 850 in the fifth.
Its profile is flat: the collector 14%, signatures 12, look-ups 9, watches 9, applying 7 and writing files 7.

**The replicas send far less than we thought.** By its sockets the leader sent 142 MB a second: 51 to operators, 38 to gateways, 29 to boxes and 24 to replicas. The lab adds up all of a machine's interfaces, and behind these tunnels that counts a byte about three times. The figures above, and in [`nation`](nation.md), are too high by as much.

**The lab had a fault too.** It made no ballot ahead while any poll was making its key, so as not to disturb that measurement. Here that is the first seven minutes, and it left the last minute's ballots to be made in the last minute.
A machine that only votes now keeps one core making them ahead. The workload and the checker are unchanged.

## The sixth run

7. **With its ballots made ahead, does the last build pass?** The cluster is as for the fifth.

**It passed, in 54.9 s, which is nearly twice the third run's time.** It ran at a87ef932 on 480 cores, for 115 core-hours. All five faults landed, no poll failed or waited for a threshold, and 400 were audited.
A hundredth of the voters left the lab 8 ms late or more, though a host took much of one voters' machine again. 3,105 results warned of the dead gateway, and 2,951 of those had lost nobody.

171 voters were lost, and none was owed a receipt. Of those, 119 sent under 40 ms before the close, which is less than the way to a gateway, and 51 under 100 ms. One sent 172 ms before, first to the dead gateway. Four more began after their close, by the lab's lateness.

| From the first close to the last tally | Seconds |
|---|--:|
| It took | 55.8 |
| The limit | 1.7 |
| The limit as built: the replicas' busy time, and the round trips | 28.2 |

| Seconds from the close, or for a key from its request | Polls: half, 90%, last | Shards: half, last |
|---|--:|--:|
| Key | 2.3, 3.1, 6.4 | 5.3, 6.4 |
| Seal | 0.02, 0.7, 12.1 | 11.7, 12.1 |
| Total | 34.7, 50.4, 52.8 | 52.1, 52.8 |
| Result | 36.1, 51.6, 54.5 | 53.7, 54.5 |
| Checked tally | 37.6, 52.0, 54.9 | 54.3, 54.9 |

| Share of their cores, until 90% of the tallies | Computing | Sending | On disk | Taken by the host | Waiting |
|---|--:|--:|--:|--:|--:|
| Replicas, one of them dead for 20 s and catching up for 39 | 32 | 17 | 1 | 12 | 38 |
| Boxes | 11 | 10 | 1 | 9 | 69 |
| Operators | 14 | 11 | 1 | 14 | 61 |
| Gateways | 7 | 8 | 0 | 8 | 77 |
| Observers | 5 | 4 | 0 | 10 | 81 |

**One slow follower set the pace.** The killed leader was not level again until the last poll had ended, so the other three all had to sign. One of them lost 28% of its time to its host, and was 12% idle, with 2,400 to 3,000 entries yet to apply and up to 880 calls waiting.
The new leader was 40% idle, and the third replica 50%. About 130 polls ended a second for the first 20 s, and 500 after that. That follower's profile has the same shape as the fifth run's leader's, and nothing in the replicas' code changed between them. So we take the host for the cause, and not the build. It was not run again.

## What the six runs show

| Run | The slowest replica that had to sign: taken by its host | The last result, s | Verdict |
|---|--:|--:|---|
| First, second | 4% on average; 25 to 50% | never | failed |
| Third | 6% on average | 28.7 | passed |
| Fourth | 8 to 23% | 34.2 | failed: the lab was late |
| Fifth | 2% | 30.2 | failed: the lab was late |
| Sixth | 28% | 54.5 | passed |

**The aim of 20 s is missed, and the changes since the third run have shown no gain in the last tally.** They made the shards end together. But every replica still works for every poll, so the close lasts as long as the slowest signer's processors need.
A slow follower also goes on serving its share of watches and reads, while the others have time to spare. To have it send those elsewhere is the first thing to try, if that can be done without restarting hundreds of watches at once.

**Default windows** would seal about a sixth of these polls 27 s later: those with a number that has not voted, for which the dead gateway might have a voter. At 850 a second, their tallies would end at about 33 s. That is by the rule, and was not run.

## Version 4.1

8. **With the replicas relieved of members, observers and most of their rounds, what sets the pace of `federation`?** On one machine the operators and boxes fill the processors first, and nothing is 80 ms away.
   The cluster is as for the sixth run. A rehearsal of 30 polls on ten cores checks the scripts first.

### The seventh run

**It passed, in 32.1 s, and the replicas no longer set the pace.** It ran at f20543e8 on 480 cores, for 120 core-hours, with [totals in batches](batches-in-a-close.md), [boxes telling members](boxes-tell-members.md), [news from the log](news-from-the-log.md) and [cheaper storing](what-every-signer-does.md).
All five faults landed, no poll failed, and 400 were audited. 114 voters were lost, all in the last 0.1 s, and none was owed a receipt. 3,074 results warned, and 2,967 of those had lost nobody. Profiles were taken during the close. Only the report was kept, and not the histories.

| From the first close to the last tally | Seconds |
|---|--:|
| It took | 33.1 |
| The limit | 1.7 |
| The limit as built: the replicas' busy time, and the round trips | 10.3 |

| Seconds from the close, or for a key from its request | Polls: half, 90%, last | Shards: half, last |
|---|--:|--:|
| Key | 2.0, 2.6, 5.4 | 4.3, 5.4 |
| Seal | 0.02, 0.3, 4.0 | 3.5, 4.0 |
| Total | 16.6, 26.7, 30.0 | 27.8, 30.0 |
| Result | 18.6, 28.2, 31.9 | 30.7, 31.9 |
| Checked tally | 19.6, 28.7, 32.1 | 31.1, 32.1 |

| Share of their cores, until 90% of the tallies | Computing | Sending | On disk | Taken by the host | Waiting | Of that, while polls awaited a total; shares |
|---|--:|--:|--:|--:|--:|--:|
| Replicas, one of them dead for 20 s | 18 | 11 | 1 | 21 | 50 | 40; 7 |
| Boxes | 14 | 15 | 0 | 9 | 62 | 51; 8 |
| Operators | 17 | 12 | 1 | 14 | 56 | 46; 7 |
| Gateways | 6 | 8 | 0 | 9 | 77 | 62; 11 |
| Observers | 6 | 4 | 0 | 6 | 84 | 68; 11 |

The replicas' hosts took 21% of their time, against 12% in the sixth run, which took 55 s. Yet the leader used only about three of its eight cores.

**Everybody waited for the boxes' line.** About 1,000 to 1,800 polls were under way, and each held its place for about 2 s: batches had made the way longer, and 2 s is what the line took for a queue. So it stayed near its floor. The last tenth of the polls were last only by their turn.

**Wrong guess:** that with cheaper replicas the line would widen by itself.

### With a wider line

9. **A quarter of `federation` now ends well within 20 s. Does the whole?** The replicas do not divide their work, so a part cannot say. Each gateway keeps its eight cores, and the operators get four more machines, which makes 512 cores.

### The eighth and ninth runs

**They took 26.9 and 23.0 s, so the aim of 20 s is missed. The ninth failed the checker, because a box crashed.** Both ran at 9c6536de on the same 512 cores, for 230 core-hours together. Some machines had no AVX-512. Profiles were taken in the ninth.
That box [ended by itself](bugs/hang-up-crashed-a-box.md) at 131 s and stayed down, which was its only violation. In both runs all five faults landed, every poll was complete, and 400 were audited.

| | Eighth | Ninth |
|---|--:|--:|
| From the first close to the last tally, s | 27.9 | 24.0 |
| The limit; the limit as built, which is now the boxes' busy time | 1.7; 14.3 | 1.7; 12.8 |
| Keys: half, 90%, last | 2.0, 2.4, 5.9 | 2.0, 2.5, 6.3 |
| Seals | 0.02, 2.3, 3.8 | 0.02, 1.0, 2.4 |
| Totals | 11.9, 17.4, 23.7 | 9.9, 14.9, 21.3 |
| Results | 13.5, 20.0, 26.1 | 11.8, 17.2, 22.6 |
| Checked tallies | 13.9, 20.5, 26.9 | 12.2, 17.8, 23.0 |
| Shards' last tallies: the middle one, the last | 22.8, 26.9 | 19.5, 23.0 |
| Polls that waited for a threshold, and are not in those | 1, until 33.4 s | 0 |
| Receipts: typical; the slowest 1% | 0.66; 1.4 | 0.65; 1.1 |
| Voters lost, all in the last 0.1 s; owed | 139; 0 | 97; 0 |
| Results that warn; of those, lost nobody | 3,090; 2,959 | 3,071; 2,977 |
| All nodes' CPU for a poll's close; for its whole life, ms | 187; 1,542 | 150; 1,502 |

| Until 90% of the tallies: computing, sending, on disk, taken by the host, waiting | Eighth | Ninth |
|---|--:|--:|
| Replicas, one of them dead | 23, 13, 1, 3, 59 | 25, 14, 1, 3, 57 |
| Boxes | 31, 26, 1, 8, 34 | 32, 27, 1, 5, 35 |
| Operators | 29, 22, 1, 11, 37 | 29, 22, 1, 8, 41 |
| Gateways | 10, 12, 0, 9, 69 | 10, 13, 0, 10, 68 |
| Observers | 9, 6, 0, 17, 68 | 9, 6, 0, 6, 79 |
| The busiest machine of the replicas; boxes; operators | 66; 94; 96 | 63; 84; 95 |

About three quarters of the boxes' and operators' waiting was while polls awaited their totals. A poll's whole life cost 1,128 ms in the seventh run. Keys and ballots were dearer here too, so we take the machines for most of that difference, but no run compared the builds on the same ones.

### What stands in the way of 20 s now

- **The busiest boxes and operators, and no longer the replicas.** From 11 to 17 s about 1,450 polls ended a second in the ninth run. Some machines of both kinds were then full, and nearly half of their busy time was the kernel's and the tunnels'. More of those machines would help, where before only quicker replicas could.
- **The first four seconds.** Under 2,000 polls ended in them, since the line begins narrow and the leader dies.
- **The tail, of 5 to 6 s.** A shard that lacks a box must use all its other three. Such shards had 39% of the last tenth in the ninth run and 26% in the eighth, against 8 and 12% of the rest.
- **The largest operators commit to their shares during the close.** In the ninth run two of the five largest spent 63% of their time on that, in `ResumeShare`, which can be done ahead. That is the first thing to try. A box's profile is flat: checking shares 15%, system calls 14% and the collector 8%.

A replica kept 132 KB for each poll, against 104 in the sixth run. [The likely cause](a-close-in-the-seventh-run.md) is the part of its log that no snapshot has yet replaced.
