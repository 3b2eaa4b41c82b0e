# The workloads, trials and upgrades on version 4

A model that wrote none of the product played these, on twelve cores of a machine whose load was 45 to 280 on 32. So they say nothing of speed.
Nodes kept their data in memory, except in `disks`. No workload, seed or limit was changed.

**No run gave a wrong result. Four runs of workloads failed on full cores, and one of them lost owed voters.** Two bugs were found and mended. **Two limits on time are still missed, so `make test-trials` fails.**

## What was found

### A lone replica's silence hid its gateway's cut: mended

In harsh seeds 91004724 and 95007335, the only gateway was cut off across a close, and the only replica had no power for most of that time. Five and two voters were lost **with no warning**. The first did the same on whole nodes.

A gateway says that it was out of reach when no keeper's machine answers. With one replica it said only that most were silent, and the rules excuse that if the ledger was out meanwhile. [That was chosen](bugs/gateways-cut-and-silent-keepers.md), to spare such a network a false warning.
But larger networks accept that false warning, and a silent loss is worse. So the special case is gone, and the rules are unchanged. The cost is that a lone replica's power cut of 3 s, in a poll's last minute, now warns.

`TestALoneReplicasSilenceHidesNoCutOfItsGateway` failed before, and the first seed now passes on whole nodes. The stand-in gateways send no knocks, so both seeds still fail on cores.

### Shares waited for a leader that had been replaced: mended

`TestLimitsAfterALeaderFallsSilentAtTheClose` failed at three sizes of four, at 1 ms: the tally took 1.91 to 2.17 s, where 1.38 are allowed. It is heavy, so CI does not run it. It passed just before edition 5 was turned on.

A box passed the silent leader over with its total, but still took it for the leader. So the shares that it then carried waited 0.85 s there. It now asks who leads as it passes the leader over.
Twelve runs then took 1.08 to 1.34 s. `TestATotalThatPassesOverTheLeaderLearnsOfTheNewOne` failed before.

### A key takes longer than its limits on far links: open

| At 80 ms, on simulated time | Limit, s | Edition 4 | a5ac05d5 | b64e8650 |
|---|--:|--:|--:|--:|
| `TestLimitsWithNobodyInLine`, with five or seven replicas | 1.16 | 0.93 | 1.12 to 1.16 | 1.16 |
| `TestLimitsInARollingRestart` | 2.00 | [1.73](limits-on-real-nodes.md#the-limits) | 1.98 to 3.20 | 2.31 to 3.21 |

In a trace of the first, the dealings took 0.6 s from their members to the log. [Edition 5's way is longer](work-at-the-boxes.md#figures), since each box first fetches the committee's keys. The second was not traced. The tests and their limits are as they were.

### Starved machines on far links send dealings again: open

`deadlines-80` and `deadlines-200` failed when each had two cores for 37 nodes, the lab and its relay. The cores were 86 to 89% busy, and some keys were not made before every replica was killed at 8 s.
Those polls failed as `LedgerUnavailable` though their members were live, and the failures were seen 0.1 to 0.4 s past their limit. Both passed on four cores. But version 3.1 does better on two:

| `deadlines-80` | Machine's load | Slowest key, s | Operators sent, MB | |
|---|--:|--:|--:|---|
| Two cores | 150 | 14.1 | 212 | **fails** |
| Two cores, version 3.1 | 60 | 3.6 | 42 | passes |
| Two cores | 45 | 6.2 | 106 | passes |
| Four cores | 60 to 110 | 2.5 | 35 | passes |

So members send [copies to further boxes](keys-under-overload.md) when the processors are full, we infer, and that makes them fuller. These are single runs.

**`rush-follower` on four cores lost 62 owed voters,** and 136 polls failed as `LedgerUnavailable`. Its cores were over 90% busy, another run may have shared them, and the machine's load reached 280. Operators sent 1.6 GB, where they need 0.8.
Fourteen voters of eight polls were lost with no warning. Each began about 4 s before the close, and the lab's first try for them came 0.2 s before it or later, so we infer that the lab stood still. The other losses were not traced one by one.
It passed on eight cores, and on four at a load of 30, with its slowest key in 7.7 s. So did version 3.1 on four, at a load of 50.

## The upgrade from 3.1

All passed, on 42ff7f1e and four cores each. Every voter had a receipt.

| Course | Polls complete | Voters | Seals cut short |
|---|--:|--:|--:|
| `--order runbook` | 25 of 25 | 1,560 | 0 |
| `--order reverse --shards 1` | 47 of 47 | 3,306 | 0 |
| `--stragglers --shards 1` | 72 of 72 | 5,306 | 1 |
| `--stragglers --order reverse` | 50 of 50 | 3,560 | 11 |
| `--stragglers --order shuffled --shards 2` | 94 of 94 | 7,053 | 4 |

So did `TestTheToolsOfVersion31WorkAcrossAnUpgrade` in both layouts, and `TestReplicasOfBothVersionsGiveOneSnapshot` on two cores.

## Trials

| Trial | Commit | Cores | |
|---|---|--:|---|
| `siege`, its polls | 42ff7f1e | 10 | passes: receipts took 0.38 s at p99, against 0.27 with no attack |
| Its ten raids | 42ff7f1e | 4 | pass |
| `dishonest-replica`, all casts and acts | 42ff7f1e | 4 | passes |
| `threshold` and `upgrade`, at both profiles | 42ff7f1e | 2 or 3 | pass |
| `TestRunbookAtFullPace` | 42ff7f1e | 3 | passes |
| The limits on whole nodes | a5ac05d5 | | **three tests of 15 fail,** as above |
| The same | b64e8650 | | **two fail** |
| `race`, `orphan`, `repair`, `loss`, `secrecy`, and the dishonest members, gateway and box | b64e8650 | 2 | pass |

`flood` and `soak` were not played.

## Workloads

Some polls are meant to fail, or may under their faults. `union` had never had a run that counted: on three cores the lab could not make its opening ballots in time.

| Workload | Commit | Cores | Polls complete | Lost (owed) | |
|---|---|--:|--:|--:|---|
| `anchors` | b64e8650 | 8, shared | 48 of 48 | 0 (0) | passes |
| `backlog` | b64e8650 | 3 | 24 of 24 | 5 (0) | passes |
| `combiners` | b64e8650 | 8, shared | 20 of 21 | 0 (0) | passes |
| `deadlines-200` | 42ff7f1e | 2 | 2 of 12 | 93 (0) | **fails** |
| `deadlines-200` | 42ff7f1e | 4 | 3 of 12 | 29 (0) | a repeat: passes |
| `deadlines-80` | 42ff7f1e | 2 | 1 of 12 | 80 (0) | **fails** |
| `deadlines-80` | version 3.1 | 2 | 3 of 12 | 19 (0) | passes |
| `deadlines-80` | 42ff7f1e | 2 | 3 of 12 | 28 (0) | a repeat: passes |
| `deadlines-80` | 42ff7f1e | 4 | 3 of 12 | 14 (0) | a repeat: passes |
| `disks` | b64e8650 | 4 | 60 of 60 | 0 (0) | passes |
| `doors-open` | 42ff7f1e | 12 | 31 of 31 | 0 (0) | **does not count:** the lab's own cores were full, and it sent 4,398 ballots over 5 s late. It had 16 cores before |
| `elections` | b64e8650 | 8 | 28 of 28 | 0 (0) | passes |
| `gateway-at-close` | 42ff7f1e | 2 | 32 of 32 | 2 (0) | passes |
| `gateway-dies` | b64e8650 | 8 | 1 of 1 | 12 (0) | passes |
| `gateways-hung` | 42ff7f1e | 2 | 8 of 8 | 14 (0) | passes |
| `kinds` | b64e8650 | 8, shared | 12 of 12 | 0 (0) | passes |
| `mixed-4-of-5` | b64e8650 | 8, shared | 19 of 19 | 6 (0) | passes |
| `mixed-5-of-7` | b64e8650 | 8, shared | 19 of 19 | 1 (0) | passes |
| `power-cuts` | b64e8650 | 3 | 25 of 25 | 12 (0) | passes |
| `quiet` | b64e8650 | 3 | 2 of 2 | 0 (0) | passes |
| `replace` | 42ff7f1e | 2 | 8 of 8 | 0 (0) | passes |
| `replica-at-close` | b64e8650 | 3 | 48 of 48 | 0 (0) | passes |
| `rush-4` | 42ff7f1e | 12 | 300 of 300 | 36 (0) | passes |
| `rush-follower` | b64e8650 | 4 | 102 of 240 | 455 (62) | **fails** |
| `rush-follower` | b64e8650 | 8 | 240 of 240 | 49 (0) | a repeat: passes |
| `rush-follower` | version 3.1 | 4 | 240 of 240 | 53 (0) | passes |
| `rush-follower` | b64e8650 | 4 | 240 of 240 | 52 (0) | a repeat: passes |
| `small-crush` | b64e8650 | 4 | 7 of 7 | 7 (0) | passes |
| `small-rush` | b64e8650 | 4 | 60 of 60 | 0 (0) | passes |
| `smoke` | 42ff7f1e | 2 | 6 of 7 | 0 (0) | passes |
| `split-at-close` | 42ff7f1e | 2 | 24 of 24 | 0 (0) | passes |
| `storm` | 42ff7f1e | 8, shared | 34 of 34 | 5 (0) | passes |
| `survey` | b64e8650 | 4 | 15 of 15 | 4 (0) | passes |
| `union` | 42ff7f1e | 8 | 10 of 10 | 0 (0) | passes |
| `whale` | b64e8650 | 8, shared | 150 of 150 | 1 (0) | passes |

**Not played,** for want of cores or time: `brownout`, `full-poll`, `line`, `trickle`, `outages`, `one-poll`, `small-opening`, the other `rush-` ones, and all `crowd-`, `stall-`, `ramp-`, `scale-` and `shards-` ones.
`rush`, `noon`, `federation-tenth` and `crush` were left to a quiet machine, and the rest need many machines.

## The simulation

| From seed | Commit | Schedules | Failed | Owed ballots lost |
|---|---|--:|--:|--:|
| 90000001 | 98e9d4a6 | 6,000 | 0 | 0 |
| 93000001 | a5ac05d5 | 12,000 | 0 | 0 |
| `--harsh` 91000001 | 98e9d4a6 | 6,000 | 2 | 4 |
| `--harsh` 94000001 | a5ac05d5 | 12,000 | 0 | 0 |
| `--harsh --long-windows` 92000001 | 98e9d4a6 | 3,000 | 1 | 0 |
| `--harsh --long-windows` 95000001 | a5ac05d5 | 8,000 | 1 | 0 |

| Seeds | |
|---|---|
| 91004724, 95007335 | The lone replica, above |
| 91001601 | One replica of three lies, the leader is paused, and both that are left are starved. The poll fails, and its seal warns. [Known](simulation.md#the-last-sweeps) |
| 92002584 | A restored replica was kept at the gate for 2.1 s, as the leader's disk hung 14 ms before it returned. It is like [a known one](bugs/gate-waits-for-a-failed-peer.md), and was not traced further |
