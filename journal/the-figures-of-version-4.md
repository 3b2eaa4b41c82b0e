# The figures of version 4

**Of the five targets that were played, one is met and four are missed.** A replica keeps 172 KB a poll. Tallies take 0.57 to 0.67 of 3.1's time, where half was asked.

Each comparison had a fresh virtual machine with 32 AMD EPYC cores to itself. The two builds ran in turns, the older first, three times each, with no warm-up. Each was built with `CGO_ENABLED=0 go build -trimpath`, and played by its own lab.
Every run is here, in order. All 24 passed the checker: no poll failed or waited for a threshold. No voter who was owed a receipt was lost, though version 1's lab does not count those. Ratios are of medians.

Fixes landed between the comparisons, so each names its commit. `noon` was not played again: its [one run](the-cost-of-a-close.md#on-a-quiet-machine) missed its target too.

## `rush`, beside 3.1

| | 3.1, 71e4a018 | 98e9d4a6 | Ratio | Target |
|---|--:|--:|--:|---|
| Worst tally, s | 1.61, 1.60, 1.64 | 1.11, 1.08, 0.94 | 0.67 | 0.5, **missed** |
| Median tally, s | 1.42, 1.53, 1.52 | 0.80, 0.75, 0.76 | 0.50 | |
| All nodes' CPU, s | 486, 401, 394 | 420, 347, 334 | 0.86 | 0.7, **missed** |
| Of that, replicas with their boxes | 186, 167, 163 | 174, 150, 145 | 0.90 | |
| Operators | 245, 180, 177 | 190, 143, 138 | 0.80 | |
| Gateways | 56, 54, 55 | 57, 53, 50 | 0.97 | |
| Median wait for a key, s | 5.2, 3.3, 3.0 | 3.2, 2.6, 2.7 | 0.81 | |
| Worst wait for a key, s | 8.7, 6.0, 5.6 | 6.7, 5.1, 5.2 | 0.87 | |
| The most that a replica kept, without its box, MB | 866, 873, 859 | 94, 93, 94 | 0.11 | |
| A replica's largest memory, with its box, MB | 1,347, 1,247, 1,266 | 1,602, 1,679, 1,605 | **1.27** | |
| Lost | 0, 0, 1 | 2, 0, 2 | | |
| Polls that warned | 0, 0, 0 | 0, 0, 0 | | |
| Steal, % | 0.1, 0.1, 0.1 | 0.3, 0.0, 0.1 | | |

In both comparisons of `rush`, the first run of either build took the most CPU. We did not find out why.

## `rush`, beside version 1

| | Version 1, f12dae1 | 6f373e97 | Ratio |
|---|--:|--:|--:|
| Worst tally, s | 0.88, 0.74, 1.26 | 1.03, 0.98, 1.02 | **1.16** |
| Median tally, s | 0.75, 0.68, 1.12 | 0.77, 0.75, 0.67 | 1.00 |
| All nodes' CPU, s | 707, 567, 581 | 372, 337, 347 | 0.60 |
| Median wait for a key, s | 3.9, 2.1, 2.1 | 2.7, 2.6, 2.8 | **1.28** |
| Worst wait for a key, s | 7.0, 4.1, 4.1 | 5.1, 5.1, 5.3 | **1.23** |
| Data kept by all nodes, GB | 7.6, 7.5, 7.6 | 4.4, 4.4, 4.4 | 0.58 |
| Valid ballots with no receipt; for version 4, those lost | 23, 24, 100 | 0, 4, 2 | |
| Steal, % | 0.1, 0.1, 0.1 | 0.1, 0.0, 0.1 | |

So version 4 tallies no sooner than version 1, whose range holds all three of its runs. Version 1 closed a poll on the stroke, and waited for no voter who was still in line. No poll of version 4 warned.

## Where the time goes

These are the three runs of `rush` at 6f373e97. One machine holds everything, so the phases are counted in polls, and the lab's voters and observer are in the busy time.

| | First | Second | Third |
|---|--:|--:|--:|
| From the close to the last checked tally, s | 1.03 | 0.98 | 1.02 |
| The limit: 1,800 shares, at 1.25 ms of cryptography each, on 32 cores | 0.07 | 0.07 | 0.07 |
| The limit as built: the time for which the machine was busy | 0.66 | 0.62 | 0.62 |
| **When half of the polls, 90% and the last had, in s:** | | | |
| a key, from the request | 2.69, 4.39, 5.09 | 2.60, 4.13, 5.07 | 2.81, 4.58, 5.28 |
| a seal, from the close | 0.00, 0.10, 0.13 | 0.00, 0.12, 0.13 | 0.00, 0.09, 0.13 |
| a total | 0.10, 0.54, 0.71 | 0.09, 0.51, 0.59 | 0.10, 0.45, 0.57 |
| a threshold of shares | 0.67, 0.84, 0.86 | 0.53, 0.71, 0.96 | 0.54, 0.73, 1.01 |
| a result | 0.69, 0.84, 1.03 | 0.53, 0.71, 0.96 | 0.54, 0.73, 1.01 |
| a checked tally | 0.77, 0.87, 1.03 | 0.75, 0.76, 0.98 | 0.67, 0.77, 1.02 |
| **Up to 90% of the tallies, % of the cores' time:** | | | |
| computing, sending, on disk, waiting | 52, 17, 10, 21 | 57, 18, 3, 22 | 58, 16, 3, 23 |
| waiting for seals, totals, shares, results, checks | 2, 10, 6, 0, 3 | 1, 2, 15, 0, 3 | 0, 2, 17, 1, 3 |
| **The last tenth of the polls; the others:** | | | |
| mean ballots | 318; 53 | 368; 47 | 218; 64 |
| % with a member under a fault | 87; 49 | 83; 52 | 93; 43 |
| **The nodes' CPU for a poll, ms:** its close; its key | 52; 415 | 47; 409 | 48; 431 |

The limit has no round trips, since this is loopback. With hashes, signatures and the ledger's entries it is [about 0.25 s](the-cost-of-a-close.md#where-the-time-goes), and we are at four times that.

**The machine is busy, so each poll must cost less.** It computes or sends for 69 to 75% of the close, and no node takes more than 3.6 cores. The tail is 0.16 to 0.25 s. Its polls are larger, and most have lost a member.
Half of 3.1's wait is 0.80 s. That is about when 90% are checked, so the target needed either no tail or a third less work.

The closes are only 4% of the nodes' CPU, and the keys 35%. So no cheaper close could have met the target for CPU. Ballots, and nodes at rest, take the remainder.

## `federation-tenth`, beside 3.1

2,000 polls close in a second, while a gateway, a box, the leader and 4% of the operators die. Both builds kept their data on the disk, which had 78 GB free.

| | 3.1, 71e4a018 | d7149688 | Ratio | Target |
|---|--:|--:|--:|---|
| Worst tally, s | 15.15, 10.51, 11.23 | 6.34, 6.09, 6.68 | 0.57 | 0.5, **missed** |
| Median tally, s | 10.53, 7.37, 8.30 | 4.04, 4.06, 4.41 | 0.49 | |
| What a replica keeps for a poll, KB | | 171, 172, 172 | | 200, met |
| The most that a replica kept, MB | 7,510, 7,290, 7,350 | 365, 373, 377 | 0.05 | |
| What all nodes kept, GB | 34.3, 33.8, 34.0 | 30.5, 30.6, 31.5 | 0.90 | |
| All nodes' CPU, s | 2,630, 1,994, 2,026 | 2,074, 1,853, 1,857 | 0.92 | |
| Of that, replicas | 1,000, 828, 835 | 306, 299, 298 | 0.36 | |
| Boxes | 217, 175, 176 | 708, 632, 635 | 3.6 | |
| A box's largest memory, MB | 375, 375, 397 | 1,718, 1,729, 1,772 | **4.6** | |
| Worst wait for a key, s | 1.22, 0.63, 0.59 | 1.29, 0.71, 0.60 | 1.13 | |
| Lost | 3, 4, 5 | 2, 4, 12 | | |
| Polls that warned | 416, 416, 417 | 420, 416, 424 | | |
| Of those, with nobody lost | | 418, 412, 414 | | |
| Steal, % | 4.1, 0.0, 0.0 | 0.4, 0.0, 0.0 | | |

The host was busy in 3.1's first run, which flatters us: against its other two the ratio is 0.58. Those lost in version 4 began in the last 0.1 s or so.

**We had called this target met,** from one run of 5.9 s and one of 3.1's from another day, 12.6 s. In turns it is missed. The limit is processors: the cores computed or sent for 85 to 88% of the time up to 90% of the tallies.
Most of the replicas' work has moved to the boxes, and has not gone. That helps only where boxes have machines of their own.

## One shard, and two

At 42ff7f1e, 500 polls of 4 to 20 ballots close within 0.2 s, with committees of 6 of 11 and no faults. There are four replicas, two gateways and 200 operators, on 24 cores. Each shard has four boxes, at 3 of 4.
To make the boxes the limit, `--bin` names a script that gives each box one core of its own with `taskset`. Five polls of each run were audited.

| | One shard | Two | Ratio | Target |
|---|--:|--:|--:|---|
| Polls tallied a second | 124, 174, 166 | 208, 194, 273 | 1.26 | 1.7, **missed** |
| Worst tally, s | 3.85, 2.68, 2.83 | 2.22, 2.39, 1.64 | 0.79 | |
| Median tally, s | 2.47, 1.69, 1.81 | 1.22, 1.43, 1.01 | 0.67 | |
| Median wait for the total, s | 1.99, 1.44, 1.46 | 0.81, 1.05, 0.68 | 0.55 | |
| All nodes' CPU, s | 454, 312, 338 | 365, 360, 331 | 1.07 | |
| Worst wait for a key, s | 2.89, 1.07, 0.76 | 0.51, 0.60, 0.41 | 0.48 | |
| What a replica keeps for a poll, KB | 151, 136, 150 | 146, 146, 132 | | |
| Steal in the whole run, % | 0.2, 0.0, 0.1 | 0.2, 0.5, 0.0 | | |
| Steal up to 90% of the tallies, % | 1, 0, 0 | 4, 8, 0 | | |

Nobody was lost, and no poll warned. Every run with two shards beat every run with one, but the three pairs gave 1.68, 1.11 and 1.65 times. The host took time from the two slower closes with two shards, so the true gain may be above 1.26. No pair reached 1.7.

The wait in the boxes' line nearly halves. What follows it, from the total to the first share, does not: its median is 0.21 to 0.34 s with one shard, and 0.23 to 0.31 s with two. We took no profile, so that is the likely limit and not a proven one.

## Crowds with their own connections

At 6dc506d4, on the same kind of machine, with the workloads' times shortened. Today's lab played both builds, in turns, and every run said that the lab was a limit.

| | 3.1 | Version 4 | Ratio | Target |
|---|--:|--:|--:|---|
| `crowd-ramp`: the best ten seconds, receipts a second | 685, 891, 772 | 1,052, 1,012, 1,025 | 1.33 | 1.3, narrowly met; 1.15 beside 3.1's best run |
| `crowd-steady`: CPU for a ballot, ms | 6.50, 4.66, 4.91 | 4.13, 4.42, 4.30 | 0.88 | 0.7, **missed** |
| `crowd-opening-3`: % of the best rate that was kept | | 54, 62, 58 | | 90, **missed** |
| Other polls' median wait for a receipt, s | | 34, 16, 18 | | 5 at worst, **missed** |
| Their voters lost, none of them owed | | 453, 332, 372 | | |

3.1's first ramp failed, with 709 owed voters lost and 3% steal. The rows for ten times the load, for closes and for stalls were not played.

**Version 4's first `crowd-opening-3` failed,** with four violations, of which the three that we saw were of promise 4. One poll failed at 83.6 s, where its deadline was 55.5, and another ended at 79.9 s for 58.1. The cause was not found.
