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

`crush`, `brownout`, `noon` and `nation` were not part of this comparison.
