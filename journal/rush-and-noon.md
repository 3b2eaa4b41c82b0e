# The rush against 2.1, and a first `noon`

**The problem.** `rush` had been [timed against 2.1](key-and-tally.md) for only two rounds, and `noon` had no run on a machine to itself.
**`noon` failed, on a busy host. `rush` misses its target for the tally, and does not show that it meets the one for CPU.**

The method is that of [the two designs](the-two-designs.md): fresh virtual machines of 32 cores, each commit with its own lab, no warm-up, and one workload at a time.
Every run is here, in order, and only summaries were kept. Waits are in seconds. `full-poll` was left out for lack of time.

## `rush`, alternately

All six passed, completed 300 polls, and lost no owed ballot.

| | 9bda0fe7 | 0fc86631 | Ratio of medians | Target |
|---|--:|--:|--:|--:|
| Steal, % | 7.0, **21.6**, 1.7 | 1.3, 6.1, 0.8 | | |
| Lost, not owed | 2, 8, 3 | 1, 1, 3 | | |
| Tally, median | 1.87, 2.42, 1.80 | 1.72, 2.01, 1.30 | 0.92 | |
| Tally, worst | 2.49, 2.72, 2.61 | 1.91, 2.41, 1.58 | 0.73 | 0.4 |
| Receipt, p99 | 1.60, 3.63, 0.34 | 0.44, 0.47, 0.35 | | |
| CPU s, gateways | 120, 152, 111 | 59, 68, 52 | 0.49 | |
| CPU s, ledger | 292, 319, 274 | 174, 205, 172 | 0.60 | |
| CPU s, operators | 569, 577, 435 | 186, 225, 183 | 0.33 | |
| CPU s a poll | 3.27, 3.49, 2.73 | 1.40, 1.66, 1.35 | 0.43 | 0.45 |

**These ratios flatter version 3,** since 2.1 had more steal in every round. In the third, the quietest, the worst tally's ratio is 0.61, the CPU's is 0.50, and the receipts' p99 is level.

## One run each of ed70bd98

| | `noon` | `elections` | `rush-4` |
|---|--:|--:|--:|
| Verdict | **fails** `promise 4` | passes | passes |
| Steal, % | **14.0** | 0 | 0 |
| Polls complete | **1,887 of 3,000** | all 28 | all 300 |
| Polls cut short | 542 | 26 | 0 |
| Ballots: valid; lost; lost and owed | 82,697; 1; 0 | 41,277; 0; 0 | 23,836; 7; 0 |
| Tally: median; worst | 71.4; 72.9 | 0.30; 2.40 | 12.6; 13.2 |
| Receipt, p99 | 1.41 | 0.35 | 1.77 |
| CPU s: gateways; ledger with boxes; operators | 321; 2,462; 2,156 | 84; 205; 26 | 51; 142; 160 |
| Peak of disk, GB, by `df` each second | 36.7 | 7.4 | 4.9 |

In `noon`, 1,113 polls failed as `LedgerUnavailable`, and the checker made 3,339 complaints. The first were:

```text
poll 2 failed as LedgerUnavailable, though 10 members were live in its decryption window
poll 2 missed its decryption window, and ended as Failed LedgerUnavailable
poll 2 was first seen to have failed at 326.10 s; its deadline was 320.00 s, and the limit 322.00 s
```

All 3,000 audits passed. The tally's median steps were 0.03 to the seal, 5.4 to the total, 21.5 to the first share, 4.2 to the threshold, 14.5 to publish and 20.9 to verify.
The lab's sending lagged by at most 0.64, and the largest replica took 3.9 GB of memory.

The lab holds that a run with over 10% steal says nothing of deadlines. So whether `noon` passes on a quiet host is not known. It was not run again, nor profiled.

In `elections`, 26 of 28 results warn that voters may have been shut out, though every valid ballot had its receipt. Why was not looked into.
