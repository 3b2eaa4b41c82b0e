# The last checks of version 3

**The problem.** Every promise was to be checked on the final build. The checks found bugs, and each mend made a later build, so this says which build each ran on.
All shared one machine of 32 cores with CI and with each other. [The timed runs](the-final-figures.md) had machines of their own.

## Workloads

One run each. Those down to `survey` are on d188c7cc, the second `rush-7` is on ec3b0e3f, and the rest are on 99af75ba.

| Workload | Cores | Verdict | Polls complete | Ballots lost; of them owed | Worst tally, s |
|---|--:|---|--:|--:|--:|
| `smoke` | 6 | pass | 6 of 7 | 0; 0 | 0.3 |
| `anchors` | 6 | pass | 48 of 48 | 1; 0 | 0.9 |
| `elections` | 8 | **fail** | 28 of 28 | 0; 0 | 2.3 |
| `backlog` | 6 | pass | 24 of 24 | 9; 0 | 2.5 |
| `deadlines-80` | 6 | pass | 3 of 12 | 17; 0 | 2.2 |
| `deadlines-200` | 6 | pass | 3 of 12 | 29; 0 | 4.2 |
| `gateway-at-close` | 6 | pass | 32 of 32 | 0; 0 | 3.3 |
| `gateways-hung` | 6 | pass | 8 of 8 | 14; 0 | 1.2 |
| `kinds` | 6 | pass | 12 of 12 | 0; 0 | 0.7 |
| `mixed-4-of-5` | 6 | pass | 19 of 19 | 6; 0 | 4.7 |
| `mixed-5-of-7` | 6 | pass | 19 of 19 | 1; 0 | 5.6 |
| `power-cuts` | 6 | pass | 25 of 25 | 9; 0 | 2.0 |
| `quiet` | 6 | pass | 2 of 2 | 0; 0 | 0.2 |
| `replace` | 6 | pass | 8 of 8 | 0; 0 | 0.1 |
| `replica-at-close` | 6 | pass | 48 of 48 | 0; 0 | 1.7 |
| `small-crush` | 6 | pass | 7 of 7 | 10; 0 | 4.5 |
| `small-rush` | 6 | pass | 60 of 60 | 0; 0 | 1.2 |
| `split-at-close` | 6 | pass | 24 of 24 | 0; 0 | 2.3 |
| `storm` | 6 | pass | 34 of 34 | 3; 0 | 0.9 |
| `survey` | 6 | pass | 15 of 15 | 0; 0 | 0.3 |
| `elections` | 14 | pass | 28 of 28 | 0; 0 | 2.3 |
| `disks` | 14 | pass | 60 of 60 | 0; 0 | 0.4 |
| `combiners` | 14 | pass | 20 of 21 | 0; 0 | 0.3 |
| `gateway-dies` | 14 | pass | 1 of 1 | 12; 0 | 0.2 |
| `rush-follower` | 14 | pass | 240 of 240 | 47; 0 | 3.6 |
| `line` | 14 | pass | 57 of 57 | 13; 0 | 8.1 |
| `rush-leader` | 14 | pass | 300 of 300 | 43; 0 | 7.1 |
| `rush-7` | 14 | **fail** | 300 of 300 | 1383; 522 | 17.2 |
| `rush-tight` | 14 | pass | 300 of 300 | 4; 0 | 6.9 |
| `rush-20` | 14 | pass | 300 of 300 | 0; 0 | 7.9 |
| `outages` | 14 | **fail** | 101 of 101 | 56; 0 | 2.8 |
| `rush-7` | 16 | pass | 300 of 300 | 13; 0 | 6.2 |

- The first `elections`, and `outages`, do not count because the lab sent its ballots late. `outages` is meant for many machines, [where it passed](nation.md).
- **The first `rush-7` lost 522 owed ballots.** A sweep of the simulation ran on its cores at the lowest priority, and the machine's load was about 140. Some seals waited 15 s, as they do when no gateway is heard.
  We take it for [overload](bugs/overload-fails-polls.md), and did not trace it. The second had the 16 cores on which version 2 passed. It does not cancel the first.
- Nearly every result of `elections` warns that voters may have been shut out. That is by the rule: it kills a gateway within a minute of those closes.

## Trials and the soak

All 14 trials passed on d188c7cc, on eight cores: `whale`, `race`, `orphan`, `threshold`, `repair`, `loss`, `secrecy`, the four dishonest ones, `flood`, `siege` and `upgrade`. `rush` was played only as a workload.

The soak passed on 99af75ba, on four cores, with history dropped: 3,000 polls, 605 faults and no owed ballot lost. A replica's disk rose by 32 KB a poll, against a limit of 100.

## Schedules

[The first 200,000](last-schedules-of-version-3.md) found two bugs that lost voters. 200,000 more were played on 7a47e741, after their mends.

| `quorumglass-lab simulate --count 100000` | Failed | Receipts | Owed ballots lost |
|---|--:|--:|--:|
| `--seed 43000001` | 7 | 1,263,444 | 2 |
| `--harsh --seed 44000001` | 64 | 1,126,507 | 20 |

None gave a wrong sum or a fork, dropped a ballot with a receipt, or moved money wrongly. The eight that lost voters are [one open bug](bugs/liar-fills-a-lone-gateways-queue.md), and fail before those mends too.
The other 63 were not traced. By their messages they are late failures, missed windows, false warnings and slow gates.

## The outside check

`blackbox/run.sh bin 80417`, on 99af75ba, with four runs at once on 12 cores. 47 of 52 runs passed. They had 1,458 polls, 69,978 ballots and 295 faults, and all 124 planted lies were caught.
`disks`, `retention`, `outages` and `meeting`, which [had lost voters](outside-check-9.md), passed.

| Run | Violation | Cause |
|---|---|---|
| `handovers`, `handovers-apart` | P54: pauses of 4.0, 4.2 and 5.4 s. P17: 43 owed ballots were lost | 2.1 s of each was [a bug, now mended](bugs/restart-forgets-the-handover.md). The rest is [the slow restart](bugs/slow-restart-loses-voters.md) |
| `lying-replica` | P19: a late ballot was refused as `Gone` | [mended](bugs/one-replica-says-a-key-is-gone.md) |
| | P30: an audit lacked one ballot | Its holders were keepers 1, 3, 4 and 5. The check had wiped the last three, and the first is the liar. That is more than is promised. The checker is unchanged |
| `short-3` | P34: the ledger stopped for 22 s | [known](bugs/restart-while-another-is-down.md) |
| `club` | did not finish: after a handover, a power cut left three replicas with empty keys | The checker's. It saw only a node's own syncs, and so took away what `handover join` had synced. It now watches a keeper's commands too |

**Wrong guess:** that `club` had found a missing sync.

The same seed was begun again on ec3b0e3f, which has all those mends. `handovers`, `handovers-apart` and `club` passed.
