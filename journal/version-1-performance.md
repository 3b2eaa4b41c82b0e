# Version 1: performance

This was the manual's page for version 1, whose ballot had 53 KB. [docs/performance.md](../docs/performance.md) has the present figures.

The number that matters is the *tally wait* of the worst poll in `rush`: 300 polls on 2,000 operators close in one second while
nodes fail. It runs from the close until an outsider has verified the result's proofs. Every node is a process with real
sockets and fsync, and every proof is made and checked. [Another page](version-1-many-machines.md) has the figures across a network,
and [comparison.md](../docs/comparison.md) those beside Belenios and Lattigo.

The machine is a 32-core AMD EPYC virtual one with AVX2 and no AVX-512, running nothing else, with all nodes on one disk.

```shell
make build
bin/quorumglass-lab run workloads/rush.json --report rush.json    # or any other workload
```

## Against the baseline

The baseline is commit `636aee5`, the first that worked. The two builds ran alternately, each under its own lab and with the
workloads' faults. Every run passed the checker, and every run is shown. "Now" is `bef39fc` for `rush` and `f47e9cb` for `full-poll`.
The baseline's first `rush` met the machine's memory cold, and over 1% of its ballots were too late; its other two are the fairer measure.

![The worst tally wait in each run](images/tally-wait.svg)

The middle three are from [another comparison](the-close.md#anchors).

![CPU for each poll in each run](images/cpu-per-poll.svg)

| | Target | Baseline | Now |
|---|--:|---|---|
| `rush`: worst tally wait, s | 1.5 | 11.78, 5.20, 4.56 | **0.78, 0.83, 0.79** |
| worst wait for a key, s | 8 | 30.6, 18.1, 18.0 | 4.3, 4.4, 4.6 |
| receipt wait, p99, s | 1 | lost, 0.39, 0.34 | 0.56, 0.55, 0.55 |
| CPU a poll, s | | 6.5, 4.6, 4.5 | 1.9, 2.0, 2.1 |
| network a poll; kept a poll, MB | | 64–74; 34–37 | 54; 25 |
| `full-poll`: CPU a ballot, ms | 6 | 13.4, 12.5, 12.0 | **5.4, 5.2, 5.3** |
| kept a ballot, KB | 130 | 120, 121, 120 | 119, 119, 119 |
| receipt wait, p99, s | 1 | 0.41, 0.29, 0.29 | 0.53, 0.53, 0.53 |
| worst tally wait, s | | 0.26, 0.16, 0.10 | 0.06, 0.28, 0.07 |
| full audit of 50,000 ballots, s | 10 | 4.3, 4.5, 4.2 | 2.7, 2.8, 2.8 |

Receipts are slower than they were: gateways [wait longer for larger batches](gateway-batches.md).
At `07919b3`, on another day, `rush` took 1.8 to 1.9 CPU-seconds a poll and 4.0 s for its worst key, so the
[fixes since](soak-memory.md#what-it-cost) may have cost about a tenth of each.

## The other targets

One run of each on that machine at `bef39fc`, beside every run at `07919b3`.

| | Target | `bef39fc` | `07919b3` |
|---|--:|--:|--:|
| `rush-20`, committees of 11 of 20: worst tally wait | 3.5 s | 1.61 s | 2.14, 2.87, 1.59 s |
| its worst wait for a key | | 15.1 s | 16.6, 14.8, 16.8 s |
| `rush-leader`, the ledger's leader killed at the close | 4 s | 1.07 s | 1.06 s |
| `quiet`, one poll of 10 or 5,000 ballots: key; tally | 0.5 s; 0.2 s | 0.12 s; 0.033 s | 0.10 s; 0.033 s |
| `whale`: worst wait for a key | | 3.5 s | 3.9 s |
| `full-poll` again: CPU a ballot; full audit | 6 ms; 10 s | 5.5 ms; 2.9 s | 5.2, 5.2 ms; 2.8, 3.0 s |
| kept a ballot; receipt wait, p99 | 130 KB; 1 s | 115 KB; 0.53 s | |
| [the full audit's memory](audit-archive.md) | 1 GB | 724 MB | |
| [5,000 idle operators](idle-operators.md): CPU in all; a replica | 1 core; 2 GB | **1.06, a miss**; 0.67 GB | |

The idle operators took 0.58 cores, the replicas 0.46 and the gateways 0.02. An earlier build took 0.88 in all, on another machine.

## The latest build

`a91b8e1` has not run on that machine. These are all its runs on a shared workstation of 32 cores, at a time when the host stole 1% or less. There `bef39fc` needs half as much
CPU again as above. The rushes ran alternately, the older first. **Each build failed one of three**: it fell behind in the surge, and refused ballots that were owed a receipt.

| | `bef39fc` | `a91b8e1` |
|---|---|---|
| `rush`: worst tally wait, s | 0.92, 0.89, **3.77** | 0.89, **2.09**, 0.95 |
| owed ballots refused | 0, 0, **96** | 0, **11**, 0 |
| worst wait for a key, s | 4.2, 4.3, 4.1 | 4.4, 4.1, 4.6 |
| CPU a poll, s | 2.9, 3.0, 3.5 | 2.7, 3.1, 3.0 |
| `rush-leader`: worst tally wait | | 1.03 s |
| `rush-20`: worst tally wait; worst wait for a key | | 3.07 s; 38.9 s |
| `whale`: worst wait for a key | | 1.0 s |
| `full-poll`: CPU and disk a ballot; receipt wait, p99; audit | | **6.9 ms**, 115 KB; 0.53 s; 3.1 s |

The last four passed the checker. With a quarter stolen, `full-poll` took 7.9 ms a ballot there with both `bef39fc` and `dc92a50`.

## Where it fails

**Voters do not slow down for a machine that is short of CPU.** Keys are [paced to what it can do](overload.md), which helps up to a point.
Beyond it polls miss their key windows, ballots that cannot be certified by the close are refused as too late, and results and failures are seen late. No such run
gave a wrong tally or lost an acknowledged ballot.

- `rush` passes on 10 cores and loses a fifth of its ballots on 8. `whale` passes on 7 and fails on 5. `rush-20` fails on 10. (These predate `bef39fc`.)
- In [a check of `bef39fc`](last-check.md#the-third-check-at-bef39fc), the host of a 32-core machine took 33 to 43% of its CPU, and fresh memory was slow to touch.
  **`whale`, `rush`, `rush-leader` and `rush-20` all failed there**, and in `rush-20` no poll completed. The same build passed all four on the quiet machine.
- In [the last check](last-check.md#what-failed), of `dc92a50`, that host took 23 to 42%. **Those four failed again, and so did `full-poll`.**
- `disks` passed on 6 cores and [failed on 3](small-machines.md), before that pacing.

## The ledger alone

The benchmarks (`go test ./internal/node/ledger -run NONE -bench . -benchtime 1x`) of `internal/node/ledger`.

| Benchmark | Measured | Goal |
|---|---|---|
| 1,500 certificates a second for 20 s, with 1,800 dealings in 10 s of it | p99 21, 41 and **71** ms; no election | p99 50 ms, no election |
| Peak memory of a replica in those runs | 1.11 to 1.16 GB | 1.5 GB |
| 1,800 dealings sent at once | all accepted in 1.5 to 2.5 s | 10 s |
| 300 jobs close at once: 3,000 watches, 1,800 shares, 300 results, every proof fetched | 0.80 s | |
| Longest wait for a write when the leader is killed; paused (worst of 10) | 80 ms; 862 ms | 1.5 s |

These are at `3863231`, on a 32-core virtual machine with one disk: three runs of the first benchmark, and one of the others. **The third
missed its goal**; we do not know why. Run alternately with them, `ab734c1` gave 38, 34 and 27 ms,
and on a busy host `f47e9cb` gave 73. A kill is noticed so soon because the machine lives on and closes the connections; a dead machine
looks like a pause. [The journal](ledger-node.md) has the earlier runs.

At `bef39fc` the first benchmark, which takes over three minutes with its preparation, gave a p99 of 28, **204 and 56** ms, so **two runs of three missed the goal**.
They had no election, a peak of 1.13 GB, and all dealings accepted in 1.6 to 2.2 s. A likely cause is that a replica no longer writes over old write-ahead logs.
That [triples the p99 in a smaller benchmark](soak-memory.md#what-that-cost), and stays, because writing over them is unsafe.

## The soaks

These soaks ran on 8-core virtual machines. **At dc92a50 all three passed and levelled off**, two of them with the seeds that had
[failed at bef39fc](last-check.md#the-third-check-at-bef39fc). The soak has not been run since [two later changes to the replicas](last-check.md).
Earlier, [two things were mended](scaling-out.md#what-the-soak-found) after the first soak, and
[several that nodes held too long](soak-memory.md) after the later ones.

| Seed, commit | Faults | Polls complete; failed rightly | Violations | A replica's disk, for each poll | All else |
|---|---|---|---|---|---|
| 346655094, 02e6600 | 608 | 2,808; 192 | one ballot of 23,985 was owed a receipt | rose by 158 KiB | level |
| 797518158, 7d63898 | 617 | 2,821; 179 | none | 56 KiB | level |
| 511493958, 07919b3 | 621 | 2,831; 169 | none, but the lab was late with one fault | 59 KiB | an operator's heap rose by 6.1 KiB a poll |
| the same, 88b39b2, while profiling | 621 | 2,820; 180 | none | 64 KiB | a replica's heap rose by 4.7 KiB a poll |
| the same, d867c22, while profiling | 621 | 2,827; 173 | none | 48 KiB | level |
| the same, 4432fca, twice, once while profiling | 621 | stopped in the 18th minute | not judged | not judged | a replica's heap was plainly rising |
| the same, 74948d6 | 621 | 2,827; 173 | none | 63 KiB | level |
| the same, 74948d6, while profiling | 621 | 2,824; 176 | none | 65 KiB | level |
| 506240410, 74948d6 | 624 | 2,789; 211 | [one ballot](soak-memory.md#the-receipt) of 23,958 was owed a receipt | 43 KiB | an operator's heap rose by 4.7 KiB a poll |
| 728157794, 4d4f1fd | 609 | 2,826; 174 | none | [rose by 139 KiB](soak-memory.md#the-disk) | level |
| 506240410, bef39fc | 624 | 2,799; 201 | **the same ballot** was owed a receipt | 9 KiB | level |
| 728157794, bef39fc | 609 | 2,835; 165 | none | 73 KiB | level |
| 190754953, bef39fc | 627 | 2,824; 176 | **two ballots** of 23,973 were owed a receipt | 27 KiB | level |
| 105497162, bef39fc | 615 | 2,816; 184 | none | 27 KiB | level |
| 506240410, dc92a50 | 624 | 2,798; 202 | none | 22 KiB | level |
| 190754953, dc92a50 | 627 | 2,822; 178 | none | 18 KiB | level |
| 530340267, dc92a50 | 614 | 2,836; 164 | none | fell by 19 KiB | level |

The last seed was fresh, and the host took at most 1.3% of the processors in the last seven runs. Only those seven had [the present gauge](changed-tests.md#the-check-of-the-last-four-changes).
The earlier one also counted 1 to 2 MB of its own garbage, and at 74948d6 it [left out two more caches](changed-tests.md#a-check-of-the-last-two-sections).
Most of a replica's folder is four to six files of blobs, which come and go whole, so its figure varies much from run to run. At bef39fc its write-ahead logs, read once a minute, never held over 30 MB.

| Live heap's rise at dc92a50, in bytes a poll, of 4,096 allowed | Replica | Gateway | Operator |
|---|--:|--:|--:|
| 506240410 | 636 | 1,809 | 1,033 |
| 190754953 | -290 | 1,951 | 1,499 |
| 530340267 | -3,719 | 707 | 1,901 |

Gateways and operators rose a little in all three, as replicas and operators did in all four at bef39fc, so a leak below the limit is not ruled out.

| The floors of 530340267, early and late | Live heap, MB | Goroutines | Open files | Disk, MB |
|---|---|---|---|---|
| replica | 41.0, 38.4 | 118, 115 | 74, 79 | 279, 265 |
| gateway, with 67 MB of ballast | 77.5, 77.8 | 122, 106 | 99, 90 | none |
| operator | 2.9, 3.1 | 28, 28 | 22, 20 | 0.55, 0.57 |
