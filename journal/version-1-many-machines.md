# Version 1: on many machines

This was the manual's page for version 1. Its rule on receipts was [an earlier one](the-rule-on-receipts.md).

What [the lab](../docs/lab.md#on-many-machines) measured on up to 69 virtual machines, with 80 ms between any two of them. Every
figure is from one run, at the standard profile. [The journal](scaling-out.md) has the runs that went worse.

| Target | Measured | |
|---|---|---|
| `nationwide` keeps every promise | it does | met |
| its worst tally wait is at most 3 s | 2.47 s | met |
| its receipt p99 is at most 1.5 s | 1.11 s | met |
| `rush` on 10,000 operators | passes; worst tally 2.92 s | met |
| 80% of linear, over a factor of four | 86% | met |
| 5,000 ballots a second in all, and 2,000 into one poll | 12,000 and 2,130 | met |
| `rush` on thin links misses no deadline | none missed | met |
| power cuts, a clock jump and a cut site lose nothing confirmed | nothing lost; the last run of seven also kept the rule on receipts, [narrowly](#real-faults) | met |

## The machines

AMD EPYC with AVX-512 IFMA, and 4 GiB of memory for each core. Their speeds can differ by a factor of two, fresh memory is slow
on them, and their traffic goes through tunnels that use their own cores: about half of a busy operator machine's time. An
fsync takes under a millisecond, and packets are up to 60 KB, which flatters TCP's slow start. Five replicas have four cores each.

| Size | Gateways, one to 4 cores | Operators, fifty to 2 cores | Voters' machines, 8 cores |
|---|---|---|---|
| 1 | 4 | 500 | 2 |
| 2 | 8 | 1,000 | 4 |
| 4 | 16 | 2,000 | 8 |

To repeat a run, follow [the lab's steps](../docs/lab.md#on-many-machines) with `--real-latency`. Between machines in one room,
`tc qdisc add dev eth0 root netem delay 40ms limit 100000` on each gives the round trip.

## Nationwide, and a rush on 10,000 operators

| | `nationwide` | `rush-10000` |
|---|---|---|
| Commit | 8b16604 | 0c4523c, with 627f783's change |
| Machines | size 4: 69 | 3 replicas, 4 gateways, 40 for operators, 2 for voters |
| Polls complete and audited | 300 of 300 | 300 of 300 |
| Ballots acknowledged | 922,008 of 922,209 | 23,659 of 23,836 |
| Tally wait, p50 and worst | 2.00 s, 2.47 s | 2.18 s, 2.92 s |
| Its p50: to the first share, the t-th, publishing, the observer's check | 0.72, 0.52, 0.32, 0.54 s | 0.80, 0.65, 0.23, 0.48 s |
| Worst wait for a key | 3.3 s | 10.5 s |
| Receipt wait, p50 and p99 | 0.63 s, 1.11 s | 0.58 s, 1.17 s |
| CPU seconds: replicas, operators, gateways | 1,817, 4,593, 1,756 in 486 s | 222, 496, 68 in 116 s |
| Largest replica, operator, gateway | 1,331, 214, 309 MB | 1,672, 121, 390 MB |
| Kept by all operators | 98 GB | 2.5 GB |

In `nationwide` two replicas led in turn. They read 18 and 19 GB and wrote 35 and 36 GB, sockets and files together, where a follower
read 19 and wrote 26. So leading adds about 18 GB sent in the 486 s, or 300 Mbit/s. The slowest polls had a member cut off, and waited for a spare.

## Scaling out

`workloads/ramp-N.json` raises the load by 500 N ballots a second every 15 s, until it is too much, so the checker is not
meant to pass it. `scale-N` holds 2,900 N a second for a minute, and is checked and audited like any run.

| Size | Highest step with receipt p99 under 2 s | Of linear | Most in any 10 s | Of linear | `scale-N` | Commit |
|---|---|---|---|---|---|---|
| 1 | 3,500 | | 4,030 | | not run | 388d7c2 |
| 2 | 7,000 | 100% | 7,800 | 97% | passes; p99 1.62 s | 388d7c2 |
| 4 | 12,000 | 86% | 14,040 | 87% | passes; p99 1.68 s | 7d63898; `scale-4` at 6e27c95 |

The worst tally wait was 1.6 s in `scale-2`, and 3.9 s in `scale-4`, whose polls close at its full load.

`one-poll`, at size 2, put 2,130 ballots a second into one poll for 45 s and passed. Receipt p99 was 1.76 s, and 1.14 s or less
in every 5 s but the first and the last. This prints the receipts in each 5 s of a run:

```shell
jq -r 'select(.cast.kind == "valid" and .cast.receipt) | .cast.answered / 5 | floor * 5' voters-*.jsonl | sort -n | uniq -c
```

At every size the operators' machines ran out first: they were 95% busy or more, when gateways' were under 60%. Stake is uneven,
so some fill before the rest, and more so in a larger network.

**The next bottleneck is the ledger's leader**, which more machines do not help. It pays for batches, not ballots, and a busy
poll makes two a second at each gateway that it uses. `nationwide`'s 700 a second kept the leader's machine two thirds busy. So
that machine should give out near 1,000 a second, which is 500 busy polls, or 64,000 ballots a second if every batch is full.

A gateway sends each ballot to six members. With two gateways to a machine, size 1 stopped at 2,000 a second, which is 2.5 Gbit/s
from each machine. Past that point it acknowledged as few as half as many, so give gateways' links room to spare.

### A day of 15 million ballots

| | For each ballot, as measured | For the day |
|---|---|---|
| Rate | | 174 a second; 1,740 if half come in the last tenth of twelve hours |
| Machines | | size 1, with twice that peak in hand |
| CPU of all nodes | 3.6 ms in busy polls, 8.9 ms in `nationwide`'s mix | 15 to 37 core-hours |
| Out of the gateways | 320 KB | 4.8 TB, and 4.4 Gbit/s at that peak |
| Operators' disks | 106 KB | 1.6 TB, for each day of the retention |
| Each replica's disk | under 2.6 KB, dealings included | under 39 GB |

## Real faults

`workloads/outages.json` sends 96,000 ballots to 101 polls, which close in five waves. It ran at size 1, with two gateways to a machine, last at a91b8e1.
The faults were made from outside, and [given to the checker as a log](../docs/lab.md#on-many-machines). A power cut drops all unsynced writes.

| Seconds | Fault | Close | Outcome |
|---|---|---|---|
| 22 to 32 | the leader loses power | 27 | no promise broken |
| 44 to 49 | all five replicas do | 52 | no promise broken, with almost no time to spare. At bef39fc 24 ballots that were owed a receipt got `TooLate`; 2 at df1fcbf, and 28 at 816c8a3 |
| 68 to 72 | all operators do, and so every committee | 77 | no promise broken, with 1.3 s to spare; 69 such ballots at 816c8a3 |
| 92 to 112 | the leader's clock is an hour ahead | 102 | no promise broken |
| 134.5 to 156 | two replicas, half the gateways and 30% of the operators are cut off | 137 | one poll lacked a threshold, and failed by name |

In no run was an acknowledged ballot lost, a tally wrong or an audit short of a ballot. In the last, 95,021 were acknowledged, and a second count from the
voters' histories agreed with every poll's list of ballots and all 100 tallies. **That run passed, but the six before it failed the
[rule on receipts](../docs/promises.md#receipts)**, which counts a node as back the moment that its process starts. Here the ledger has a leader
1 s later, which leaves it 2 s to take the ballots that have piled up over six seconds, and [it needed them all](last-check.md). A power cut that ends within a few seconds of a close can therefore still cost voters
their turn. They are told so. The journal has [what was last changed](owed-receipts.md).

`rush` also passed on those machines (at 02e6600) with each replica held to 1 Gbit/s, and the machine of six operators, the busiest among
them, to 100 Mbit/s. All 300 polls completed. The worst waits were 9.1 s for a key, of 50 allowed, and 3.4 s for a tally, of 30.
