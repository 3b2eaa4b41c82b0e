# The two designs

In version 2.1 (9bda0fe7) a poll's members keep its ballots. Now the keepers' boxes do, and the old path is deleted. Is that better?
**It sends half the bytes, and frees the operators. But keepers pay more, a rush's tallies are later, and one large poll costs more CPU.**
Of these targets only the last is met. Figures are medians, of 9bda0fe7 and 6153584a.

| | 2.1 | Boxes | Ratio | Target |
|---|--:|--:|--:|--:|
| `rush`: worst tally, s | 2.48 | 3.06 | 1.23 | 0.4 |
| `rush`: nodes' CPU for a poll, s | 2.93 | 1.89 | 0.65 | 0.45 |
| `trickle`: CPU for a ballot, ms; not alternated | 26.8 and 31.1 | 20.5 | about 0.7 | 0.3 |
| `full-poll`: CPU for a ballot, ms | 6.87 | 7.61 | 1.11 | 0.35 |
| `full-poll`: sent for a ballot, KB | 254 | 127 | 0.50 | 130 KB |

## Method

As in [the first timings](boxes-first-timings.md): fresh virtual machines of 32 cores, each commit with its own lab, alternately, with no warm-up.
Only summaries were kept. Waits are in seconds, and each cell lists its runs in order. Boxes are inside the replicas, and count as `ledger`.

```shell
make build
taskset -c CORES bin/quorumglass-lab run WORKLOAD --report r.json
```

`rush` had the whole machine. To save time, `full-poll` had 20 cores and its own network namespace, and `trickle` the other 12.
**One mistake spoils that.** 9bda0fe7 has no `trickle.json`, so its `full-poll` ran with no neighbour, which favours 2.1 by an unknown amount.
Its `trickle` was run later, on 12 cores of another machine, beside other workloads. The first of those three runs was lost to the script's time limit.

## Every run

All passed, completed every poll, and lost no owed ballot. The lab never lagged by 0.4 s.

| `rush` | 2.1 | Boxes |
|---|--:|--:|
| Steal, % | 9.6, 0.3, 1.0 | 0.5, 0.7, 0.1 |
| Lost, not owed | 5, 7, 3 | 2, 1, 1 |
| Tally, median | 1.82, 1.61, 1.67 | 2.28, 2.41, 2.11 |
| Tally, worst | 2.48, 1.67, 2.48 | 4.21, 3.06, 2.85 |
| Its `close` step, median | 0, 0, 0 | 0.25, 0.24, 0.35 |
| Receipt, p99 | 0.75, 0.56, 0.31 | 0.14, 0.15, 0.13 |
| CPU s, gateways | 137, 112, 119 | 86, 91, 87 |
| CPU s, ledger | 330, 274, 296 | 264, 281, 264 |
| CPU s, operators | 641, 434, 464 | 216, 234, 216 |
| Sent, GB | 13.9, 13.8, 13.8 | 7.0, 7.0, 7.0 |
| Kept, GB | 6.5, 6.5, 6.5 | 4.6, 4.6, 4.6 |
| Peak MB, ledger | 1276, 1241, 1257 | 1384, 1300, 1374 |

| `full-poll` | 2.1 | Boxes |
|---|--:|--:|
| Steal, % | 0, 0, 0 | 0.3, 1.9, 0.1 |
| Lost, not owed | 0, 0, 1 | 2, 7, 1 |
| Polls cut short, of 21 | 0, 0, 0 | 2, 2, 2 |
| Tally, worst | 4.41, 4.53, 4.54 | 3.30, 2.43, 3.13 |
| Receipt, p50 | 0.167, 0.168, 0.170 | 0.093, 0.095, 0.091 |
| Receipt, p99 | 0.33, 0.35, 0.35 | 4.11, 4.36, 4.61 |
| CPU for a ballot, ms | 6.67, 6.87, 7.15 | 7.38, 8.28, 7.61 |
| CPU s, gateways | 89, 92, 96 | 157, 171, 157 |
| CPU s, ledger | 59, 58, 64 | 198, 227, 210 |
| CPU s, operators | 191, 199, 203 | 20, 22, 19 |
| Sent, GB | 12.9, 12.9, 12.9 | 6.5, 6.5, 6.5 |
| Kept, GB | 3.86, 3.86, 3.86 | 4.35, 4.35, 4.35 |
| Peak MB, gateway | 163, 171, 168 | 323, 370, 355 |

| `trickle` | 2.1 | Boxes |
|---|--:|--:|
| Steal, % | 0.5, 0 | 0.3, 1.3, 0.1 |
| Lost | 0, 0 | 0, 0, 0 |
| Polls cut short, of 300 | 0, 0 | 213, 213, 213 |
| Tally, worst | 0.15, 0.21 | 0.18, 0.18, 0.13 |
| Receipt, p99 | 3.12, 0.46 | 0.26, 0.34, 0.16 |
| CPU for a ballot, ms | 31.1, 26.8 | 20.5, 22.6, 20.5 |
| CPU s, gateways | 164, 137 | 125, 140, 127 |
| CPU s, ledger | 395, 342 | 436, 482, 443 |
| CPU s, operators | 513, 442 | 146, 156, 136 |
| Kept, GB | 10.4, 9.1 | 7.7, 7.8, 7.6 |

## What got worse

- **Keepers carry the ballots.** In `full-poll` the ledger's CPU is 3.6 times 2.1's, and the gateways' 1.7 times, with twice the memory.
- **`full-poll`'s receipt p99 rose from 0.35 to 4.4 s.** A guess, not checked: the pauses that gateways give in the closing surge.
- **213 of `trickle`'s 300 results warn that voters may have been shut out, though none was.** A guess: the gateway that is killed 50 s or more before they close.
- **`rush`'s tallies are later in every run,** by 0.6 s at the median. The new `close` step is about a quarter of a second of that.

## `crush` passes one run of three

On 31877eb3, after [the redesign for overload](overload-costs-time.md), with the machine to itself. Gateways' metrics were read every 10 s. 2.1 lost 27,094 to 36,196 owed ballots.

| | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| Verdict | **fails** `receipts` | passes | **fails** `receipts` |
| Owed ballots lost | 16,505 | 0 | 3 |
| All lost | 21,988 | 44 | 1,076 |
| Acknowledged, of 101,634 | 72,367 | 101,589 | 99,087 |
| Polls cut short, of 31 | 20 | 13 | 13 |
| Worst wait for a seal | 59.7 | 49.6 | 60.0 |
| The lab's lag: p99; worst | 4.4; 9.2 | 0.05; 0.37 | 0.65; 1.2 |
| Steal | 0 | 0 | 2.8% |
| CPU s: gateways; ledger; operators | 334; 370; 26 | 242; 357; 19 | 311; 393; 20 |
| Stubs given a pause; room, in thousands | 475; 35 | 270; 66 | 355; 65 |

Gateways no longer collapse, and none took over 555 MB. But the backlog needs 50 s of its 60 at best. Run 3's three voters were each in a small poll.

## The other workloads

One run each, side by side on separate cores, with their own seeds and limits. Steal was at most 5%. The commit is 6b8b3ce9 unless another is named.

| Verdict | Workloads, and the cores that each had |
|---|---|
| passes | `outages` 20; `line`, `gateway-dies`, `rush-leader` 16; `survey` 10; `anchors` 6; `deadlines-80`, `deadlines-200` 4 |
| passes | on 8: `disks`, `mixed-4-of-5`, `mixed-5-of-7`, `storm`, `gateways-hung`, `gateway-at-close`, `replica-at-close`, `split-at-close`, `power-cuts`, `backlog`, `combiners`, `kinds` |
| **fails,** as on 2.1 | `rush-4` 12. It lost 5,866 owed ballots, and 106 of 300 polls failed. 411 violations of `receipts` include voters with tickets refused as `TooLate`; 235 of `promise 4` include `DecryptionTimeout` with ten members live. The lab kept up |
| **fails,** as on 2.1 | `brownout` 16. It lost 3,598 owed ballots, against 9,260. All polls completed. The lab lagged by 36 s, and one fault came too late |
| passes, on 403b0e3d | `rush-7`, `quiet` 20 |
| **no verdict,** on 403b0e3d | `rush-80` 20 was stopped at 280 s, while auditing. A whole `rush` takes half that, so it needs a look. `rush-tight` 12, `rush-follower` and `whale` 8 shared a script that was stopped at 300 s, before it printed anything. Which was slow is not known |
| not run | `rush-20`, `small-crush`, `brownout` on 32 cores, `noon`, those for many machines, the trials and the soak |
