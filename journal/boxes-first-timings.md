# The boxes' first timings

Is edition 3's ballot path better than version 2.1's? A rush on few cores was the design's largest risk, so it was timed first.
**Both fail `crush`, and edition 3 loses no fewer voters.**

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
