# The final figures

**The problem.** Version 3's figures came from many builds, often on busy hosts, and some flattered it. These are all of d188c7cc.
[The manual](../docs/performance.md) has the main ones and the targets, and this page the rest. Later commits mend bugs in gateways, replicas and clients, and were not timed.

## Method

Each commit ran its own lab, on two fresh virtual machines of 32 cores: one for the comparison, and one for the rest. 9bda0fe7 was given today's `trickle.json`.
Each run had its own network namespace, so that it counted only its own traffic:

```shell
make build
unshare -n sh -c 'ip link set lo up; taskset -c CORES bin/quorumglass-lab run WORKLOAD --report r.json'
```

`full-poll` ran beside `trickle`, `crush` beside `brownout`, and `rush-4` beside `rush-80`, on cores 0 to 15 and 16 to 31. A pair shared the disk and memory.
No run was repeated or left out, and only summaries were kept. Cells list their runs in order. Waits are in seconds, and boxes count as replicas. Memory is the peak of the largest process of its kind.

## Beside 2.1

All passed, and none lost an owed ballot.

| `rush` | 2.1 | 3.0 |
|---|--:|--:|
| Steal, % | 0.1, 0.1, 0.2 | 0, 0, 0 |
| Tally, median | 1.42, 1.66, 1.40 | 1.48, 1.41, 1.51 |
| Receipt, median | 0.11, 0.10, 0.10 | 0.19, 0.18, 0.19 |
| Receipt, worst | 1.80, 0.82, 0.76 | 0.58, 0.51, 0.71 |
| CPU s, gateways | 104, 103, 105 | 52, 51, 53 |
| CPU s, replicas | 265, 253, 259 | 161, 159, 161 |
| CPU s, operators | 514, 409, 412 | 171, 173, 174 |
| Network MB a poll | 46.3, 46.1, 46.0 | 23.0, 23.0, 22.9 |
| MB, a gateway | 324, 284, 301 | 224, 275, 228 |
| MB, a replica | 1246, 1265, 1234 | 1258, 1319, 1224 |
| MB, an operator | 198, 154, 156 | 91, 106, 99 |
| Auditing every poll | 9.2, 9.2, 9.3 | 3.6, 3.7, 3.6 |

| `full-poll` | 2.1 | 3.0 |
|---|--:|--:|
| Steal, % | 0, 0.1, 0 | 0, 0, 0 |
| Lost, of 50,714 | 0, 1, 1 | 2, 0, 0 |
| Results that warn, of 21 | 0, 0, 0 | 2, 2, 2 |
| Receipt, p99 | 0.34, 0.34, 0.34 | 0.35, 0.36, 0.36 |
| CPU s, gateways | 84, 87, 82 | 81, 85, 82 |
| CPU s, replicas | 51, 54, 51 | 108, 111, 108 |
| CPU s, operators | 186, 191, 183 | 14, 15, 15 |
| KB kept for a ballot | 76, 76, 76 | 86, 86, 86 |
| MB, a gateway | 156, 164, 164 | 222, 215, 208 |
| MB, a replica | 428, 449, 429 | 337, 330, 337 |
| MB, an operator | 118, 123, 108 | 25, 23, 25 |
| Auditing every poll | 5.9, 5.9, 5.9 | 7.0, 7.0, 6.7 |

| `trickle` | 2.1 | 3.0 |
|---|--:|--:|
| Steal, % | 0, 0.2, 0 | 0, 0, 0 |
| Lost, of 34,454 | 0, 0, 0 | 0, 0, 0 |
| Receipt, p99 | 0.25, 0.25, 0.25 | 0.30, 0.30, 0.31 |
| CPU s, gateways | 136, 143, 135 | 85, 87, 84 |
| CPU s, replicas | 357, 367, 353 | 264, 273, 267 |
| CPU s, operators | 445, 460, 440 | 121, 123, 123 |
| Network KB a ballot | 565, 565, 565 | 312, 312, 312 |
| MB, a gateway | 249, 207, 203 | 174, 172, 175 |
| MB, a replica | 1084, 1084, 1081 | 832, 861, 847 |
| MB, an operator | 153, 161, 189 | 161, 178, 186 |
| Auditing every poll | 17.0, 17.0, 17.0 | 5.7, 5.4, 5.4 |

**What is no better, or worse:**

- `rush`'s median tally has not moved. Only its worst has.
- The median receipt is later everywhere, probably since [stores go in rounds](cheaper-ballot-path.md). `trickle`'s tallies take twice as long.
- In `full-poll` the replicas take twice the CPU, an eighth more is kept, and the lab's audit takes a sixth longer. Why the audit does was not looked into.
- Results warn if a gateway was down in a poll's last minute, even when nobody was lost.

**A wrong guess.** [An earlier comparison](rush-and-noon.md) gave `rush`'s CPU as 0.43 of 2.1's, within the target. On a quiet host it misses.

## Overload and distance

**Three of these fourteen runs failed.** This machine's host was busy at times. "None" means that too many ballots got no receipt for there to be a p99.

| | `crush` | `brownout` | `rush-4` | `rush-80` |
|---|--:|--:|--:|--:|
| Complaints of the checker | **7**, 0, 0 | **76**, 0, 0 | **526**, 0, 0 | 0, 0, 0 |
| Steal, % | 17.1, 4.6, 0 | 21.0, 5.8, 0 | 4.0, 0, 0.5 | 4.8, 0, 1.2 |
| The lab's worst lag | 14.8, 0.4, 0.3 | 17.6, 0.8, 0.3 | 2.9, 0.02, 0.02 | 0.2, 0.1, 0.2 |
| Valid ballots | 101634 | 59764 | 23836 | 23836 |
| With a receipt | 81337, 101515, 101569 | 51213, 59268, 59234 | 17927, 23826, 23801 | 23783, 23791, 23792 |
| Results that warn | 23, 11, 11 | 27, 1, 0 | 102, 0, 0 | 0, 0, 0 |
| Tally, median | 6.9, 3.4, 2.6 | 12.2, 8.1, 5.9 | 22.9, 7.6, 8.8 | 6.4, 2.7, 2.7 |
| Receipt, median | 12.1, 0.66, 0.35 | 1.79, 0.74, 0.71 | 0.55, 0.27, 0.32 | 0.69, 0.63, 0.60 |
| Receipt, p99 | none, 33.9, 31.7 | none, 3.98, 2.83 | none, 2.65, 6.64 | 1.25, 1.00, 0.93 |
| CPU s, gateways | 336, 196, 176 | 221, 133, 130 | 93, 49, 56 | 75, 57, 62 |
| CPU s, replicas | 369, 293, 267 | 377, 265, 260 | 163, 144, 157 | 192, 162, 181 |
| CPU s, operators | 40, 23, 18 | 247, 120, 106 | 196, 153, 164 | 233, 169, 183 |
| Network KB a ballot | 186, 167, 165 | 282, 223, 217 | 392, 306, 314 | 320, 309, 309 |
| MB, a gateway | 452, 547, 541 | 381, 623, 500 | 433, 324, 365 | 314, 274, 265 |
| MB, a replica | 437, 497, 485 | 1061, 984, 951 | 1129, 1162, 1143 | 1296, 1314, 1257 |
| MB, an operator | 46, 36, 28 | 117, 82, 58 | 103, 101, 121 | 139, 166, 121 |

Only each failure's first complaint was kept. In `crush` and `brownout` it was of `receipts`. Those two had over 10% steal, at which the lab holds that a run says nothing of lost voters. We count them as failures all the same.

**`rush-4` has no such excuse.** Its first was `promise 4: poll 4 failed as LedgerUnavailable, though 10 members were live in its decryption window`.
It was not profiled. [Four cores leave it little to spare](key-and-tally.md#why-rush-4-failed), and its neighbour took 29% more CPU in that run than in the next, so the cores were probably slower than the steal shows.

Last, with the whole machine, once each. Both passed.

| | `noon` | `brownout` |
|---|--:|--:|
| Steal, % | 8.6 | 2.2 |
| Ballots with a receipt | all 82,697 | 59,652 |
| Results that warn | 542 | 0 |
| Tally, median | 11.5 | 3.5 |
| Receipt: median; p99; worst | 0.23; 0.57; 1.23 | 0.67; 2.71; 3.81 |
| CPU s: gateways; replicas; operators | 267; 1,603; 1,478 | 130; 265; 111 |
| Network KB a ballot | 595 | 213 |
| MB: a gateway; a replica; an operator | 733; 1,931; 514 | 435; 976; 82 |

`noon`'s disk was read by `df` each second. [Earlier builds failed it](a-line-of-polls.md) at 14 and 15% steal, and this one has not met such a host.
