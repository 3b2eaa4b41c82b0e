# The figures of version 4.1

**A close costs the replicas half of what it did in 4.0, and where they are the limit twice as many polls end a second. `rush` and `noon` miss their targets.** On one machine all nodes share the processors, and together they spend nearly as much on a close as before.

Each comparison had a fresh virtual machine with 32 AMD EPYC cores to itself. The builds ran in turns, 4.0 (9eb29e66) first, three times each, with no warm-up run. The exceptions are named. Each was built with `CGO_ENABLED=0 go build -trimpath`, and played by its own lab.
Every run is here, in order, and **all of them passed the checker**. Ratios are of medians. Work landed between the comparisons, so each names its commit.

## The replicas as the limit

This is [the rig that profiled 4.0](a-close-in-version-4.md): four replicas, two shards, two gateways and 200 operators on 16 cores. Polls of 6 of 11, with two ballots each, close within half a second. During the close, busy loops leave each replica a quarter of a core. CPU is counted from the first closing time to the last checked tally, so work that is put off beyond that is not seen.

- *Calm:* 500 polls at the standard profile, of which the last is requested 15 s before the close.
- *Under faults:* 700 polls at the toy profile. The leader is killed 1 s into the close, and one follower then loses half of its share.

The two ran at once, each on its own half of the machine.

| | 4.0 | 5da88e83 | Ratio | Target |
|---|--:|--:|--:|---|
| **Calm:** the leader's CPU, ms a poll | 3.84, 3.59, 2.84 | 1.72, 1.87, 1.54 | 0.48 | 0.5, narrowly met |
| A follower's, the mean of three | 2.49, 2.65, 2.12 | 1.27, 1.23, 1.19 | 0.49 | |
| All boxes' | 26.0, 28.8, 23.8 | 23.1, 23.0, 21.6 | 0.88 | |
| All operators' | 54, 54, 35 | 26, 26, 24 | 0.48 | |
| Polls a second | 66, 70, 88 | 144, 134, 155 | 2.06 | |
| **Under faults:** polls a second | 29, 51, 46 | 85, 103, 101 | 2.2 | 2, met |
| The new leader's CPU, ms a poll | 6.27, 4.10, 5.20 | 2.31, 2.14, 2.10 | 0.41 | |
| The slow follower's | 4.65, 2.67, 3.03 | 1.59, 1.31, 1.30 | 0.43 | |

**Both targets are met by less than the noise.** The leader's pairs gave 0.45, 0.52 and 0.54, and against 4.0's 3.35 ms in the next table it is 0.51. Under faults the pairs gave 2.9, 2.0 and 2.2, but the target was set from about 60 polls a second on another machine, and 101 is 1.7 times that.
The host kept this machine's cores waiting for 2 to 2.5% of 4.0's runs, and for 1 to 2% of the first two of 4.1's.

## Each change's own gain

The calm rig again, two builds at once on the two halves, which changed places in the second round. Each row adds one design's commits to the row above, so a gain is what it adds in this order. Boxes and operators are medians, and a follower is the mean of three.

| | Leader, ms a poll | Follower | Boxes | Operators | Polls a second |
|---|--:|--:|--:|--:|--:|
| 4.0 | 8.77, 3.35, 3.28 | 8.74, 2.21, 2.05 | 26 | 49 | 23, 75, 77 |
| The bug fixes (fa715753), and an empty edition 6 | 8.28, 3.88, 3.36 | 8.27, 2.55, 2.35 | 29 | 62 | 23, 65, 76 |
| [Convoys and shared rounds](batches-in-a-close.md) | 3.03, 2.97, 2.92 | 2.04, 2.02, 2.15 | 23 | 40 | 84, 85, 87 |
| [Applying and storing](what-every-signer-does.md) | 2.50, 2.66, 2.80 | 1.89, 1.76, 1.95 | 22 | 33 | 102, 95, 90 |
| Edition 6's record (3f573ce2) | 3.02, 2.57, 2.81 | 1.94, 1.73, 1.77 | 23 | 36 | 83, 101, 90 |
| [Observers' news](news-from-the-log.md), and runs of the log encoded once | 2.24, 1.91, 2.05 | 1.83, 1.48, 1.55 | 21 | 24 | 112, 129, 122 |
| [The line that narrows](a-line-that-narrows.md), and rationed copies | 2.02, 2.05, 2.38 | 1.65, 1.78, 1.76 | 20 | 26 | 120, 123, 103 |
| [Boxes tell members](boxes-tell-members.md) | 2.19, 1.78, 2.07 | 1.37, 1.16, 1.34 | 23 | 28 | 112, 137, 120 |
| All else up to f850df2f | 2.05, 2.11, 1.81 | 1.34, 1.53, 1.39 | 22 | 28 | 118, 122, 137 |
| That, built with a profile | 2.05, 1.76, 1.92 | 1.38, 1.40, 1.25 | 23 | 28 | 122, 139, 130 |

- **Three changes gain at the leader:** observers' news 0.75 ms, convoys about 0.4, and applying and storing 0.3. In each, every run beat every run of the row above.
- **Boxes that tell members gain 0.4 ms at a follower,** and none that shows at the leader. They cost boxes and operators about 2.5 ms each.
- **Edition 6's record shows no gain here.** Three runs cannot show less than about 0.3 ms.
- The line and the rations are meant for overload. In a calm close they gain nothing, and may cost a follower 0.2 ms.
- **A profile-guided build gains 6%, which is within the noise.** Its profile merged a leader's, a box's, a gateway's and an operator's from `federation`. From an empty cache the product took 32.8 s to build with it, and 32.4 without.

The first two runs on this machine, at once, cost both builds over twice as much. We guessed at memory that had never been touched, and wrote to most of it before each later comparison. No first run was that dear again.
The rest of the way, from 2.05 ms to 1.72 at 5da88e83, was measured on another machine and not by itself.

## `rush`

| | 4.0 | e3f40f91 | Ratio | Target |
|---|--:|--:|--:|---|
| Worst tally, s | 1.15, 0.94, 1.10 | 0.97, 0.90, 0.95 | 0.86 | 0.8 s, **missed** |
| Median tally, s | 0.84, 0.80, 0.82 | 0.58, 0.65, 0.65 | 0.79 | |
| All nodes' CPU, s | 347, 338, 332 | 344, 340, 340 | 1.01 | no more: the same, within 4.0's range |
| Their CPU for a close, ms | 68, 53, 62 | 49, 51, 52 | 0.82 | |
| Median wait for a key, s | 2.65, 2.63, 2.37 | 2.74, 2.95, 2.67 | **1.04** | |
| Worst wait for a key, s | 5.07, 5.07, 4.65 | 5.21, 5.47, 5.17 | **1.03** | |
| The last seal, s | 0.17, 0.16, 0.18 | 0.37, 0.23, 0.41 | **2.1** | |
| Lost, none of them owed | 6, 4, 1 | 2, 0, 0 | | |

Keys were a little slower in every run, and the last seal later. We did not look for either cause. The slowest polls had lost their combiner or had a paused member, which cost each 0.17 to 0.27 s.

**An earlier comparison found `rush` much slower than in 4.0.** The rig had shown nothing of it.

| | 4.0 | 1161448c | 5da88e83, once and alone |
|---|--:|--:|--:|
| Worst tally, s | 1.05, 1.34, 1.07 | **1.85, 1.76, 1.82** | 1.05 |
| Median tally, s | 0.74, 0.98, 0.82 | 1.31, 1.47, 1.48 | 0.66 |
| Median wait for the total, s | 0.17, 0.10, 0.09 | 1.03, 1.05, 1.22 | 0.08 |
| Cores idle up to 90% of the tallies, % | 28, 14, 20 | 60, 56, 62 | 28 |
| All nodes' CPU, s | 324, 356, 399 | 339, 363, 347 | 339 |
| Worst wait for a key, s | 4.92, 5.11, 5.91 | 5.12, 5.17, 5.02 | 4.84 |
| Lost, none of them owed | 3, 0, 1 | 2, 1, 1 | 1 |

The likely cause is that an idle box [began its line with 16 places](a-line-far-apart.md), which 85bdd18d mended. That commit was not timed by itself.

## `noon`

At e3f40f91, and not in turns: 4.0's [one run](the-cost-of-a-close.md#on-a-quiet-machine) is from another day.

| | 4.0 | e3f40f91 | Target |
|---|--:|--:|---|
| Worst tally, s | 7.8 | 7.58, 7.21, 7.39 | 5, **missed** |
| Median tally, s | 4.2 | 4.36, 4.17, 4.46 | |
| All nodes' CPU, s | 2,528 | 2,225, 2,072, 2,109 | |
| Their CPU for a close, ms | 58 | 58, 56, 56 | |
| Lost | 1 | 0, 0, 0 | |

In each run, with a gateway dead at the close, 542 polls were cut short and so warned. As many warned in 4.0.

## Where the time goes

The second runs at e3f40f91. The lab's voters and observer are in the busy time.

| | `rush` | `noon` |
|---|--:|--:|
| From the close to the last checked tally, s | 0.90 | 7.21 |
| The limit: the shares' cryptography, on 32 cores | 0.07 | 0.70 |
| The limit as built: the time for which the machine was busy | 0.58 | 6.08 |
| **When half of the polls, 90% and the last had, in s:** a seal | 0.00, 0.06, 0.23 | 0.00, 0.09, 0.16 |
| a total | 0.10, 0.53, 0.56 | 3.14, 5.89, 6.73 |
| a threshold of shares | 0.58, 0.74, 0.74 | 3.98, 6.87, 7.12 |
| a result | 0.58, 0.74, 0.90 | 3.98, 6.88, 7.21 |
| a checked tally | 0.65, 0.77, 0.90 | 4.17, 6.95, 7.21 |
| Up to 90%: computing, sending, on disk, waiting, in % | 57, 17, 2, 24 | 67, 18, 3, 11 |
| The last tenth, and the others: mean ballots | 243; 61 | 21; 28 |
| Those with a member under a fault, % | 90; 49 | 61; 46 |

**What stands in `noon`'s way is processors.** Even with no idle core it would take 6.1 s. In the rig, boxes and operators spend about 49 ms on a poll and all four replicas about 5, so halving the replicas' part hardly shows. For 5 s, a close must cost a third less in all.
`rush` has 90% checked by 0.74 to 0.79 s, so it misses by its tail.

## A lone poll

`quiet` has a poll of 10 ballots, and then one of 5,000.

| | 4.0 | 1161448c |
|---|--:|--:|
| The small poll's tally, ms | 61, 44, 52 | 57, 48, 47 |
| The large one's | 117, 111, 147 | 142, 142, 149 |
| Of that, to its seal | 67, 66, 89 | 86, 85, 87 |
| The longer wait for a key, ms | 181, 149, 141 | 131, 159, 161 |

The ranges overlap. The large poll's median is 25 ms worse, mostly before its seal, which took either 66 or about 87 ms. No lone poll was timed on far links.

## `rush` after the mends of overload and handovers

These are the worst tallies in seconds, in turns on a machine of its own. Every run that ended passed.

| | ea7a0e2a | Later | |
|---|--:|--:|---|
| Against bee0c269 | 0.99 | 1.10, 1.07, 1.21 | our limit on time cut two of the first three off |
| Against f5e4a179 | 2.78, 2.82, 1.18 | 2.12, 0.97, 1.09 | the host was busy in all but the last pair |

In that last pair all nodes took 375 and 373 s of CPU. These show no difference, and could hide one of a tenth.
