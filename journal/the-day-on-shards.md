# The whole day, on shards

**The problem.** `day` has never passed the checker. On the new path it keeps 2.2 TB and takes 8,700 ballots a second, which no one machine of ours can do.

## The questions, written before each cluster

1. **Does one log take the bundles of 16 gateways and 20 shards at the full rate, 80 ms apart, and what must each machine have?** Making the ballots alone takes over 32 cores.
   The rehearsal is a tenth as long, at the full rate, with five boxes to a machine. A tenth of the polls would be cheaper, and would not load the log.
2. **Does the whole day pass?** That needs a disk for each of 100 boxes.
   The first two rehearsals failed, so the third is made on those machines, and the day follows only if it passes.
3. **Do 1, 2 and 4 full shards scale at 85% of linear?** Each box gets a machine of one core, so that boxes fill first. Filling four takes over 32 cores of voters and gateways.
4. **Does `outages` pass with real power cuts, and with packets of 1,500 bytes?** A killed process keeps its page cache, so one machine cannot say.

## The record

Last time a tenth of it was lost with its machine. Now a history is written as whole zstd frames, one a second, so any prefix can be read, and the new bytes were copied off every 100 s.
It is 86 bytes a ballot. The rehearsal's check took 34 s and 2.0 GB on two cores, so we expected six minutes and 20 GB for the day, and left the checker as it is.

## Three rehearsals

Each is `day-shards` with 5,000 voters a poll, in 210 s. The leader is killed from 70 to 100 s, a follower and a box are wiped at 120, and a gateway is killed at 195.
There were always five replicas of eight cores and 16 gateways of four.

| | First | Second | Third |
|---|--:|--:|--:|
| Build | 5b66ec62 | cc14bb59, with `--reserve-gib` | ebfb76eb |
| Shards; the boxes' cores; the voters' | 20; 80; 64 | 24; 160; 112 | 24; 240; 104 |
| The checker | **fails:** the lab lagged by 16 s | **fails:** a collapse | passes |
| Acknowledged, of 1,500,000 | 1,475,881 | 1,215,087 | 1,499,570 |
| Lost and owed | 0 | 238,741 | 0 |
| Leaves | 207,000 | 228,000 | 102,000 |
| Level again: the killed leader; the wiped follower | 9 s; 64 s | 31 s; 74 s | 7 s; 36 s |
| CPU for a ballot | 10.7 ms | 15.0 ms | 8.3 ms |
| Worst tally wait | 8.6 s | 35.7 s | 5.0 s |

**Wrong guesses.** We feared 2,000 to 5,000 bundles a second. There were 1,200, on two or three of a replica's cores. We allowed a voter 4 ms, and on these machines it takes 6.6.
Five boxes did not fit four cores: the five shards on the slowest machines had receipts at 5 s. A disk had 24 GiB for us, on a file system of 252, so the box's reserve of 16 GiB would have taken two thirds. It is now a setting, and the day has 24 shards.
The second rehearsal had three false starts, since 2,000 operators need 45 s to register, and we stopped it by mistake with three audits and the last questions still to come.

**The collapse.** In the second, the leader was not yet level when the follower was wiped, so there were too few signers for 11 s. The network never recovered.

| Seconds | 110 | 125 | 135 | 150 | 165 | 190 |
|---|--:|--:|--:|--:|--:|--:|
| Receipts a second, from one of 14 machines | 601 | 0 | 551 | 398 | 250 | 97 |
| Gateways that a voter had tried by their receipt | 1.0 | 6.6 | 4.4 | 12.8 | 16 | 15.7 |

Gateways were 90% busy and boxes mostly idle. A voter took a slow gateway for a silent one and tried the next, so each soon cost all 16 a stub. Tests with four gateways cannot show that.
Some hundreds of voters who had a gateway's ticket were also refused by it as `TooLate`. That is not mended.

The third has the same faults. It passes because stores now go in rounds, which halved the log, so the leader was level in time. **That avoids the outage, and does not show that one is survived.**
Voters have since been made slow to try a fifth gateway (60606aba). No run at this size has tested that.

## The day

One run, straight after the third rehearsal, with its build and machines. **It passed,** with all 39 faults landed; [the manual](version-3-many-machines.md#the-whole-day) has the figures. The record was 1.25 GB, and the check took 301 s and 21 GB on two cores.
Boxes had `--reserve-gib 1`.

- **The machine of box 67 vanished** between 1,000 and 1,100 s or so. A new one began empty at 1,362 s, and was level six minutes later. We did not tell the checker, so nothing was excused for it.
  Its first history was lost, since only the voters' had been copied by then. That held no fault, so the report lacks only what that box had used.
- 24 shards and 16 gateways share a factor, so each gateway was first choice for only three shards. With 25 it would serve up to 19, and send more and smaller bundles. That was not tried.
- The log had 512,000 leaves, against version 2's 2.5 million. Replicas' machines were 12 to 31% busy at the full rate, in one look.
- Against version 2's day, a ballot cost more CPU, 7.9 ms against 6.5, and twice the disk. Receipts and tallies were later too: 0.78 s against 0.60, and 1.8 against 1.3.
- The audits read 1.03 GB a second, which is just the gateways' `rate`.

## One, two and four shards

One run each, with 5f32937a, in turn on the same machines. Replicas and gateways had four cores.

| Shards | 1 | 2 | 4 |
|---|--:|--:|--:|
| Offered; answered, a second | 1,250; 863 | 2,750; 1,764 | 5,890; 3,542 |
| CPU ms for a ballot: replicas; boxes; gateways | 1.5; 2.6; 4.0 | 1.4; 2.7; 4.1 | 1.2; 2.7; 4.5 |
| Lost and owed | 0 | 0 | 0 |

Over 100% of linear is the machines' noise. These shards are small, so this shows that they do not hinder each other, and says little of the log.
In the first rehearsal, applying entries took 16% of one core at 8,700 ballots a second, so that serial step would fill at about 54,000. `nation` is at the edge of both that and a replica's eight cores.
Its voters alone need some 500 cores, and its poll of 10,000 a second more than boxes of eight cores have.

## The lab

A ballot is now made ahead whenever the plan needs it, on as many cores as the ballots due in the next two minutes take. `rush-80`'s slow audit is most likely 300 polls' round trips, eight at a time, so small polls now go 32 at a time. Neither gain was measured by itself.

## Real power cuts

One run each, with 5f32937a and the faults of [version 2's](real-outages.md), which came within half a second of their times. They ran on 19 or 21 machines. Power was cut to the leader from 24 to 32 s, to all keepers from 44 to 49, and to all operators from 68 to 72.
The leader's clock was an hour ahead from 92 to 112. Two replicas, half the gateways and 30% of the operators were cut off from 134 to 156.
With large packets `outages` passes. **With packets of 1,500 bytes it fails:** ten polls of the second wave lost 19 owed ballots. It was later [mended](bugs/pause-leaves-no-time-to-be-counted.md).

All replicas were started at 49 s, and were open 2 s later. The crowd was then served at 1,000 to 1,500 a second, while 750 more came, and was gone at about 63 s. The second wave's time ran out at 59.5.
A guess, not checked: those voters were sitting out pauses, while open polls took their turns. The hosts took up to 25% of a machine's time.

All these runs together took 684 core-hours.
