# What version 3.1's fixes cost

Each is `quorumglass-lab run workloads/NAME.json`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The builds alternated, and every run is here, in order. Version 3.0 is 00e7411c.

## `rush`

All six passed, with 300 polls complete and no owed ballot lost.

| Build | Steal, % | Tally, median; worst, s | Receipt, p99, s | Lost, not owed | Nodes' processor-seconds |
|---|--:|--:|--:|--:|--:|
| 3.0 | 0.1 | 1.47; 1.67 | 0.47 | 0 | 487 |
| 8c591c04 | 0.7 | 1.39; 1.51 | 0.35 | 1 | 429 |
| 3.0 | 0.1 | 1.48; 1.50 | 0.36 | 0 | 394 |
| 8c591c04 | 0.1 | 1.42; 1.58 | 0.35 | 2 | 406 |
| 3.0 | 0.2 | 1.58; 1.66 | 0.35 | 1 | 400 |
| 8c591c04 | 1.1 | 2.14; 2.25 | 0.43 | 0 | 457 |

The median processor time is 7% higher, but within version 3.0's own range, and the later build had more steal. No cost is clear of the noise.

## `rush-4`

3cdf98fc has the fixes for [thin links](bugs/slow-link-taken-for-dead.md) and [gateways that lag](bugs/lag-feeds-itself.md), but not the line that widens.

| Build | Steal, % | Verdict | Complete | Lost; owed | Worst tally, s | Receipt, p99, s | Nodes' processor-seconds |
|---|--:|---|--:|--:|--:|--:|--:|
| 3.0 | 1.9 | **fail** | 260 | 2,638; 2,578 | 33.6 | none | 540 |
| 3cdf98fc | 0.2 | pass | 300 | 25; 0 | 8.2 | 2.7 | 338 |
| 3.0 | 0.0 | pass | 300 | 26; 0 | 8.4 | 1.8 | 324 |
| 3cdf98fc | 0.0 | pass | 300 | 15; 0 | 10.3 | 6.5 | 346 |
| 3.0 | 0.0 | pass | 300 | 14; 0 | 7.6 | 1.0 | 328 |
| 3cdf98fc | 0.0 | pass | 300 | 18; 0 | 8.3 | 1.5 | 336 |

**This does not show that [the overload](bugs/overload-fails-polls.md#in-version-31) is mended.** The one failure was on a slowed machine, which the later build never met.
Beside version 3.0's passing runs it took about 4% more processor time, and its slowest receipts were later.

`noon` and `nation` were not part of this comparison.

## `crush` and `brownout`

Four series were played, each on a fresh machine, and every run is here, in order. Version 3.0 was not played again: [its runs](the-final-figures.md#overload-and-distance) were made much as the first series was. Every poll completed. **Bold runs failed.**

| Series | | Steal, % | Lost | Of those, owed | Worst tally, s | The lab's worst lag, s |
|---|---|--:|--:|--:|--:|--:|
| 85b605f7, side by side on 16 cores each | `crush` | **0.5**, 0, 0 | **11,760**, 122, 55 | **7,184**, 0, 0 | **47**, 33, 34 | **10.5**, 0.3, 0.3 |
| | `brownout` | **0.8**, 0.1, 0.1 | **6,149**, 174, 415 | **2,102**, 0, 0 | **15.6**, 9.1, 10.3 | **4.4**, 0.1, 0.9 |
| The same, after writing to 96 GiB of memory | `crush` | 2.4, 0.1, 1.4 | 77, 80, 117 | 0, 0, 0 | 41, 40, 43 | 0.5, 0.2, 0.5 |
| | `brownout` | **3.6, 0.2, 2.5** | **1,056, 1,652, 2,705** | **2, 57, 185** | **10.1, 9.4, 9.0** | **1.0, 1.4, 1.5** |
| 3dcc3da8, alone on 32 cores | `brownout` | 0.3, 0.1, 0.1 | 118, 111, 127 | 0, 0, 0 | 4.9, 5.2, 5.4 | 0.1, 0.1, 0.1 |
| Likewise | `crush` | **0**, 0, 0.2 | **6,447**, 115, 377 | **3,105**, 0, 0 | **44**, 44, 47 | **5.2**, 0.3, 1.1 |

So `brownout` passes three of three only with the whole machine, and `crush` only on a machine whose memory has been used.

**A fresh machine's first run is slow, with little steal to show it.** Version 3.0's three failures were first runs too. In the second series, 24 processes each wrote to 4 GiB: that took 31 s the first time, and 3.7 s the next.
Most likely the host supplies a page only when it is first used, and a surge takes new pages. That explains a slow machine. It does not excuse the loss.

**Not traced then,** though [like failures were later](bugs/ballots-waited-in-the-lab.md). In the last failure no ballot was refused as `NotCounted`, and 13,019 were as `TooLate`, against 735 and 1,068. So those voters did not run out of time in a line: they were dated after the close. The lab itself lagged by 5 s, and we do not know whether their bytes waited in it or at the gateways.
Nor were the second series' `brownout`s traced. A copy with 22 smaller polls passed three times of three on five cores.

### With the mended lab

11038071 played each alone on a fresh machine. All six passed, and lost no owed ballot.

| | Steal, % | Lost | Worst tally, s |
|---|--:|--:|--:|
| `brownout` | 0.1, 0.3, 0.8 | 108, 125, 113 | 8.8, 5.7, 10.5 |
| `crush` | 0, 0, 0 | 51, 104, 39 | 43, 33, 30 |

## The final build

d943d9d3 and version 3.0 took turns on one fresh machine, in three rounds. **Of the final build's 20 runs, four failed.** None was repeated or traced, and only summaries were kept.
Each run had [its own network namespace](the-final-figures.md#method). `rush` began each round, alone. The others ran in two lanes of 16 cores, A and B, which shared the disk and memory, in the order of the table. `rush-10000` was not run, for want of time.

Waits are in seconds. "None" means that too many ballots got no receipt for there to be a p99.

| Round, lane | Workload | Verdict | Complete | Results that warn | Lost; owed | Tally, median; worst | Receipt, p99 | CPU s a poll | Steal, % | The lab's worst lag |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `rush`, version 3.0 | pass | 300 | 0 | 0; 0 | 2.23; 2.35 | 0.51 | 2.12 | 3.1 | 0.1 |
| 1 | `rush` | pass | 300 | 0 | 2; 0 | 2.16; 2.19 | 0.38 | 1.74 | 0.4 | 0.1 |
| 1 A | `crush` | pass | 31 | 12 | 60; 0 | 10.3; 56.9 | 61.5 | 22.6 | 2.1 | 1.9 |
| 1 A | `rush-4` | **fail** | 300 | 44 | 1,725; 1,670 | 23.3; 30.6 | none | 1.73 | 0.1 | 0.1 |
| 1 A | `rush-leader` | pass | 300 | 0 | 1; 0 | 2.53; 2.67 | 0.51 | 1.43 | 0.1 | 0.2 |
| 1 B | `brownout` | **fail** | 100 | 23 | 3,313; 871 | 15.7; 33.4 | none | 8.73 | 3.5 | 4.5 |
| 1 B | `rush-tight` | pass | 300 | 0 | 3; 0 | 5.67; 8.06 | 1.36 | 1.65 | 0.1 | 0.0 |
| 1 B | `rush-80` | pass | 300 | 0 | 44; 0 | 2.78; 4.14 | 2.07 | 1.75 | 0.5 | 0.9 |
| 2 | `rush`, version 3.0 | pass | 300 | 0 | 1; 0 | 1.47; 1.56 | 0.37 | 1.31 | 0.0 | 0.1 |
| 2 | `rush` | pass | 300 | 0 | 2; 0 | 1.53; 1.57 | 0.37 | 1.36 | 0.0 | 0.1 |
| 2 A | `crush` | pass | 31 | 11 | 65; 0 | 4.03; 36.2 | 32.1 | 14.7 | 0.0 | 0.4 |
| 2 A | `rush-4` | pass | 300 | 0 | 30; 0 | 10.6; 12.6 | 6.84 | 1.21 | 0.0 | 0.1 |
| 2 A | `full-poll` | pass | 21 | 2 | 1; 0 | 0.10; 1.58 | 0.36 | 9.72 | 0.0 | 0.1 |
| 2 B | `brownout` | pass | 100 | 10 | 205; 0 | 9.26; 18.7 | 8.15 | 5.16 | 0.0 | 0.4 |
| 2 B | `rush-7` | pass | 300 | 0 | 0; 0 | 3.52; 3.80 | 0.58 | 2.00 | 0.0 | 0.2 |
| 2 B | `rush-20` | pass | 300 | 0 | 0; 0 | 3.00; 3.67 | 0.36 | 2.31 | 0.0 | 0.2 |
| 3 | `rush`, version 3.0 | pass | 300 | 0 | 1; 0 | 1.60; 1.71 | 0.35 | 1.30 | 0.1 | 0.1 |
| 3 | `rush` | pass | 300 | 0 | 0; 0 | 1.59; 1.61 | 0.36 | 1.42 | 0.4 | 0.1 |
| 3 A | `crush` | pass | 31 | 11 | 67; 0 | 6.65; 46.3 | 38.5 | 16.6 | 0.2 | 0.5 |
| 3 A | `rush-4` | pass | 300 | 0 | 17; 0 | 10.6; 12.9 | 6.65 | 1.24 | 0.0 | 0.1 |
| 3 A | `one-poll` | **fail** | 1 | 0 | 43; 0 | 3.08; 3.08 | none | 411 | 0.0 | 49.1 |
| 3 B | `brownout` | pass | 100 | 4 | 203; 0 | 12.5; 23.4 | 13.0 | 5.76 | 0.4 | 0.6 |
| 3 B | `noon` | **fail** | 2,999 of 3,000 | 2,107 | 3,067; 2,894 | 31.3; 52.1 | none | 1.04 | 0.0 | 52.2 |

**The cost.** `rush`'s median processor time is 8% higher. That is within version 3.0's range, but only because its first run met the fresh machine. In the later rounds it is 3% and 9% higher, and the later pairs of [the first comparison](#rush) lean the same way, so a small cost is likely. Tallies and receipts are no later.

**The failures,** with the first of the checker's complaints:

- **`rush-4`,** 25 complaints. Poll 0 had 884 ballots that were owed a receipt and got none. There was almost no steal, and the lab sent on time, so neither excuses it. The nodes took about 40% more processor time than in the runs that passed; we do not know whether that is cause or effect. `rush-tight` ran in step beside it. Version 3.0 also [failed one of three](the-final-figures.md#overload-and-distance), and then polls failed too.
- **`brownout`,** 69. Poll 0 had 171 such ballots. It was in the machine's first pair, and the lab lagged, so [the lab's mend](bugs/ballots-waited-in-the-lab.md) is not enough for it to pass there on 16 cores.
- **`noon`,** 1,065. A poll with a deadline at 264 s was first seen to have failed at 269.3 s, against a limit of 266 (promise 4). The lab itself was far behind. Version 3.0 passed on 32 cores, and was not played here on 16, so this neither shows nor rules out a regression.
- **`one-poll`,** 1. The lab sent 76,394 of 89,554 valid ballots over 5 s late, so the run says little about the nodes. It is meant for many machines.
