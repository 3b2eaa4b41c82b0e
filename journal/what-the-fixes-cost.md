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
