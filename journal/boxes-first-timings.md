# The boxes' first timings

Is edition 3's ballot path better than version 2.1's? A rush on few cores was the design's largest risk, so it was timed first.
**Both fail `crush`, and edition 3 loses no fewer voters.** In `rush` it costs a third less CPU and gives receipts sooner,
but tallies no sooner, and one run of three failed.

## Method

Each workload had a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB, which ran nothing else, though its host had other tenants.
The two commits ran alternately, 2.1 (9bda0fe7) first, three times each, with no warm-up. Nothing was tuned, and no run is left out.

```shell
make build
bin/quorumglass-lab run WORKLOAD --report r.json              # 2.1
bin/quorumglass-lab run WORKLOAD --report r.json --edition 3  # the boxes
```

Each commit ran its own lab and checker ([how they differ](lab-in-edition-3.md)). The boxes were inside the replicas, and count as `ledger`.
Only a summary of each run was kept, with the first violation of each rule: no logs, histories or profiles.
Waits are in seconds. Memory is that of the largest process of its kind.

## `crush`: 9bda0fe7 against 6ca4035f

101,634 voters, 5,000 a second at the close, with the nodes on six cores. 6ca4035f has the gateway's first fix for overload, 7ec62b6a.

| | 2.1, run 1 | 2 | 3 | Edition 3, run 1 | 2 (void) | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Verdict | fails | fails | fails | fails | fails | fails |
| Violations of `receipts` | 43 | 56 | 101 | 86 | 68 | 82 |
| Violations of `promise 2` | 0 | 0 | 60 | 39 | 6 | 27 |
| **Owed ballots lost** | 27,094 | 32,838 | 36,196 | 34,917 | 21,256 | 37,716 |
| All lost | 34,229 | 39,679 | 43,174 | 40,033 | 24,641 | 42,885 |
| Acknowledged | 65,766 | 61,955 | 58,459 | 57,352 | 59,427 | 56,803 |
| Polls cut short, of 31 | 5 | 16 | 20 | 29 | 24 | 29 |
| Steal | 0.6% | 0.1% | 4.8% | 8.0% | 16.9% | 2.7% |
| The lab's lag, p99 | 1.9 | 0.2 | 0.2 | 5.9 | 20.6 | 1.0 |
| The lab's lag, worst | 4.2 | 0.5 | 1.1 | 7.9 | 42.0 | 3.6 |
| Tally wait, median | 13.9 | 61.1 | 61.2 | 7.9 | 5.6 | 8.6 |
| Tally wait, worst | 65.9 | 65.2 | 63.4 | 48.8 | 57.1 | 61.4 |
| Receipt, p50 | 0.306 | 0.286 | 0.323 | 0.099 | 0.127 | 0.097 |
| Receipt, p99 | never | never | never | never | never | never |
| CPU s, gateways | 810 | 886 | 855 | 893 | 742 | 925 |
| CPU s, ledger | 163 | 110 | 141 | 275 | 332 | 263 |
| CPU s, operators | 284 | 228 | 242 | 21 | 23 | 20 |
| CPU s, the lab | 2,522 | 2,087 | 2,013 | 3,120 | 2,227 | 3,413 |
| Sent, GB | 56.2 | 48.8 | 45.0 | 13.7 | 13.3 | 13.7 |
| Written to disk, GB | 6.5 | 6.0 | 5.8 | 8.5 | 8.6 | 8.2 |
| Kept, GB | 5.5 | 5.1 | 5.1 | 7.4 | 7.4 | 7.2 |
| Peak MB, gateway | 2,624 | 8,028 | 9,729 | 3,451 | 1,942 | 3,268 |
| Peak MB, ledger | 509 | 502 | 502 | 424 | 424 | 376 |
| Peak MB, operator | 197 | 232 | 160 | 33 | 27 | 29 |
| Peak MB, the lab | 13,746 | 18,471 | 15,928 | 10,922 | 17,512 | 11,115 |

All 31 polls completed and passed their audits in every run.
Edition 3's second run says nothing of speed or lost voters: the host was busy, and the lab sent 4,680 ballots over 5 s late, which also broke the rule `run`.
Ballots that the lab sends after the close do not count as lost, so its low figure is no gain. There was no time to repeat it.
The first run had 8% steal, so the third is the cleanest, and it lost the most.

**What got worse.** Both of edition 3's valid runs acknowledged fewer voters than any of 2.1's. The seals of 29 polls warned, against 5 to 20,
though only one poll was crowded. `promise 2` broke in every run, against one. The ledger's CPU about doubled, the lab's rose by half,
and 40% more was kept on disk.

**What got better.** The median receipt, the median tally, the bytes sent, and the operators' CPU and memory.

**What the runs show of the cause.** The gateways collapse, and do not recover while voters keep trying.

| Edition 3, valid ballots | Run 1 | 2 (void) | 3 |
|---|--:|--:|--:|
| Tried all four gateways | 47,331 | 49,431 | 47,588 |
| Ended with "no gateway gave an answer", at 314 s | 44,288 | 37,431 | 44,832 |
| Of those, had a ticket | 6,936 | 2,954 | 6,722 |

- The first of those was sent at 99.1 s, as the surge began. The gateway is not killed until 105 s.
- The large poll closed at 110 s and was tallied by 172 s. Yet in runs 1 and 3 only 15 and 7 submissions were ever told `TooLate`.
- Gateways used 68 to 77% of the nodes' CPU. On what, these runs cannot say.
- Some voters were counted and never told: the large poll's turnout was above its receipts by 1,731, 570 and 766. That was the first violation of `promise 2` in each run.
- A few second ballots were "wrongly refused as AlreadyVoted", in runs 1 and 2 and in 2.1's third. A guess, not checked: their first ballots were among those counted and never told.

## `rush`: 9bda0fe7 against 292a8643

300 polls on 2,000 operators close in one second, with 23,836 voters. Steal was at most 0.6%.

| | 2.1, run 1 | 2 | 3 | Edition 3, run 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Verdict | passes | passes | passes | passes | passes | **fails** |
| Owed ballots lost | 0 | 0 | 0 | 0 | 0 | 0 |
| All lost (sent in the last 2 ms) | 3 | 9 | 3 | 2 | 0 | 0 |
| Polls cut short | 0 | 0 | 0 | 0 | 1 | 1 |
| The lab's lag, worst | 0.27 | 0.16 | 0.20 | 0.15 | 0.12 | 0.12 |
| Tally wait, median | 1.95 | 1.66 | 1.66 | 1.85 | 1.76 | 1.43 |
| Tally wait, worst | 2.81 | 1.70 | 1.76 | 2.71 | 1.96 | 4.36 |
| Its `close` step, median | 0 | 0 | 0 | 0.36 | 0.27 | 0.14 |
| Its `threshold` step, worst | 0.59 | 0.72 | 0.45 | 1.37 | 0.73 | 3.32 |
| Receipt, p50 | 0.107 | 0.099 | 0.098 | 0.064 | 0.063 | 0.063 |
| Receipt, p99 | 0.518 | 0.311 | 0.296 | 0.161 | 0.117 | 0.117 |
| Wait for a key, worst | 10.2 | 6.3 | 6.4 | 6.6 | 5.1 | 5.1 |
| CPU s, gateways | 110 | 102 | 102 | 79 | 79 | 77 |
| CPU s, ledger | 277 | 254 | 253 | 255 | 245 | 242 |
| CPU s, operators | 535 | 416 | 407 | 219 | 203 | 201 |
| CPU s, the lab | 251 | 242 | 241 | 246 | 235 | 233 |
| Sent, GB | 14.0 | 13.8 | 13.8 | 7.1 | 7.0 | 7.1 |
| Written to disk, GB | 9.0 | 9.0 | 9.0 | 5.4 | 5.4 | 5.5 |
| Kept, GB | 6.5 | 6.5 | 6.5 | 4.6 | 4.6 | 4.6 |
| Peak MB, gateway | 365 | 283 | 291 | 228 | 226 | 306 |
| Peak MB, ledger | 1,307 | 1,271 | 1,307 | 1,348 | 1,418 | 1,322 |
| Peak MB, operator | 170 | 133 | 148 | 108 | 113 | 105 |
| Peak MB, the lab | 1,969 | 1,928 | 2,029 | 1,960 | 1,991 | 2,025 |

All 300 polls completed and passed their audits in every run.

**What got worse.**

- A seal warned in two runs of three, though nobody was lost in either. In the third run that broke `receipts`:
  "poll 45 was cut short, with no fault and no overload". Its seal named one gateway, with `GivenUp:1`. The summary does not say which ballot that was,
  or why the checker allowed the second run's warning.
- The worst tally wait's median rose from 1.76 to 2.71 s. That is inside 2.1's range, but 4.36 s is not. In that run a poll waited 3.32 s between
  its first share and its threshold, and no seal took over 0.11 s. Why is not known.
- The `close` step, which took no time in 2.1, takes 0.14 to 0.36 s at the median.
- The largest replica, which now holds a box, peaks 1 to 12% higher.

**What got better.** By medians, the nodes' CPU fell from 772 to 527 s, mostly at the operators. Bytes sent halved, and the receipt's p99 fell from 311 to 117 ms.

## `trickle`

Not timed: there was no time for its six runs. So this file says nothing of a lone ballot's cost.
