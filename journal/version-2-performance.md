# Version 2: performance

This was the manual's page for versions 2.0 and 2.1. [docs/performance.md](../docs/performance.md) has the present figures.

The number that matters most is the *tally wait* of the worst poll in `rush`: 300 polls on 2,000 operators close in one second while
nodes fail. It runs from the close until an outsider has verified the result's proofs. Every node is a process with real
sockets and fsync, and every proof is made and checked.

**But for the next section, all figures here are of version 2.0, from before the fixes of 2.1.** Those add a sync to each commit, tickets at the gateways, and calls to Q replicas where one was asked; [the changelog](../CHANGELOG.md#what-it-costs) has what is known of their cost.
The machines were virtual, with AMD EPYC processors.

```shell
make build
bin/quorumglass-lab run workloads/rush.json --report rush.json    # or any other workload
```

## Version 2.1

Builds 0762436 and c24ab9dc, in turn, three runs each, all shown. `rush` had one half of a quiet machine of 32 cores, and `full-poll` the other. All passed, and none lost a ballot that was owed a receipt.
In version 2.0's first runs the host took 3 to 5% of the processors' time.

| | Version 2.0 | Version 2.1 |
|---|--:|--:|
| `rush`: worst tally wait, s | 3.5, 2.3, 2.0 | 3.8, 3.2, 4.1 |
| receipt wait, p99, s | 0.60, 0.62, 0.49 | 1.8, 2.1, 1.7 |
| worst receipt wait, s | 1.1, 1.2, 1.2 | 6.6, 5.1, 3.5 |
| CPU of all nodes for a poll, s | 2.45, 2.27, 2.19 | 2.39, 2.35, 2.27 |
| `full-poll`: worst tally wait, s | 0.22, 0.16, 0.18 | 4.6, 4.5, 4.5 |
| receipt wait, p99, s | 1.2, 0.34, 0.34 | 0.47, 0.34, 0.33 |
| CPU of all nodes for a ballot, ms | 7.1, 6.5, 6.3 | 6.8, 6.7, 6.4 |

**The slowest tallies and receipts are slower,** and the processor time is much the same. `full-poll` has a gateway fail, and the seal now waits for that one's voters. Which fix slows the last receipts of a rush was not found.
[The journal](last-runs.md) has the other workloads.

## Against version 1

Builds f12dae1 and d461799, on a quiet machine of 32 cores, in turn, three runs each, all shown. All passed. Version 2 also seals each poll, and has every command checked and each checkpoint cosigned.

| | Version 1 | Version 2 |
|---|--:|--:|
| `rush`: worst tally wait, s | 0.80, 0.80, 0.74 | 1.42, 1.37, 1.42 |
| receipt wait, p99, s | 0.59, 0.55, 0.53 | 0.30, 0.33, 0.32 |
| ballots with no receipt, of 23,836 | 23, 22, 20 | 4, 3, 3 |
| CPU of all nodes for a poll, s | 2.36, 2.07, 2.01 | 2.24, 2.35, 2.19 |
| network for a poll, MB | 54.3, 54.4, 54.3 | 44.8, 44.7, 44.7 |
| `rush-80`: worst tally wait, s | 1.88, 1.86, 1.69 | 2.14, 1.99, 2.40 |
| receipt wait, p99, s | 0.97, 1.03, 0.98 | 0.82, 0.83, 0.97 |
| ballots with no receipt | 180, 182, 172 | 43, 45, 44 |
| `full-poll`: CPU of all nodes for a ballot, ms | 6.3, 5.6, 5.6 | 5.8, 6.0, 5.8 |
| network; and bytes kept, for a ballot, KB | 391; 115 | 253; 76 |
| ballots with no receipt, of 50,714 | 80, 50, 56 | 4, 7, 3 |

Version 2 loses fewer voters and moves fewer bytes. **Its tally is slower**, and it takes a little more CPU. None of the ballots that it lost was [owed a receipt](../docs/promises.md#receipts).

On another such machine, in turn with the first build that worked, `rush`'s worst tally was 1.17 to 1.26 s against 5.6 to 6.9, and a poll took 2.2 CPU-seconds against 4.7. So machines differ by a fifth.

## Targets

The ratios are of the medians above. [The journal](speed-after-sealing.md#a-second-look) says what stands in the way of each miss.

| | Target | Measured | |
|---|--:|--:|---|
| `rush`: worst tally wait | no slower | 1.8 times | missed |
| `rush`: CPU for a poll | 0.85 times | 1.08 | missed |
| `rush`: network for a poll | 44 MB | 44.7 | missed |
| `rush`: fewest cores for the nodes, in one run | 4 | 5 | missed |
| `rush-tight`: worst tally wait, in four runs | 5 s | 6.3 to 8.6 | missed |
| `rush-80`: worst tally wait | 1.5 s | 2.14 | missed |
| `rush-80`: receipt wait, p99 | 1.0 s | 0.83 | met |
| A poll with nobody in line, on a quiet network at 80 ms, in one run | 0.8 s | 0.76 | met |
| `rush-10000` on [many machines](version-2-many-machines.md) | 1.8 s | 2.3, 2.4 | missed |
| `full-poll`: CPU for a ballot | 0.7 times | 1.04 | missed |
| `full-poll`: network; and bytes kept, for a ballot | 280; 80 KB | 253; 76 | met |
| Kept for a ballot at 11 of 20, in one run of `rush-20` | 60 KB | 48 | met |
| Batches a second, with the leader on two cores | 5,000 | 3,230 | missed |
| 5,000 idle operators that hold pieces, in one run | 0.7 cores | 1.0 | missed |

At a distance, one connection between replicas is [bound by its send buffer](rush-at-a-distance.md). Several have not been tried.

## Other workloads

One run each of d461799, or for `rush-tight` of that and two builds just after it, with 16 cores of a shared machine for the nodes and the lab. All passed, and none lost a ballot that was owed a receipt. [The lab](../docs/lab.md#workloads) says what each does.

| Workload | Ballots | Lost | Worst tally wait | Receipt wait, p99 |
|---|--:|--:|--:|--:|
| `rush-leader` | 23,836 | 2 | 1.8 s | 0.37 s |
| `rush-7` | 23,836 | 1 | 2.4 s | 0.80 s |
| `rush-20` | 23,836 | 1 | 4.9 s | 2.3 s |
| `rush-tight`, the worst of four | 23,836 | 95 | 8.6 s | 7.9 s |
| `line` | 33,841 | 1 | 7.7 s | 8.8 s |
| `gateway-dies` | 32,768 | 2 | 0.1 s | 0.30 s |

## The voter

On a crowded machine of 32 cores, with a build from before a657d21. The page has not met a real phone or a screen reader.

| | |
|---|--:|
| A ballot of 16 counters, median | 33.6 KB |
| From the link to the form | 84 KB, in 5 requests |
| That wait on Chromium's Slow 4G and 3G, with the processor slowed four times | 2.7 s, 8.3 s |
| Making the ballot at that speed: median, worst | 0.55 s, 0.76 s |

```shell
go test ./web/browsertest -run '^$' -bench 'LinkToForm|kBallot$'
```
