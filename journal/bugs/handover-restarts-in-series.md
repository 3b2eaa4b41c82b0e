# A handover waited out two restarts, one after the other

**Showed.** In [the ninth outside check](../outside-check-9.md#findings): pauses of up to 6.5 s on crowded cores, with a newcomer that restarted up to 2 s after the first of the others.

**Cause.** The first replica to have the new era's record stopped at once, often before its own signature had gone out. The rest, and the newcomer, could get the record only from it, once it was back.
On simulated time a restart takes no time, so no test saw it.

**Fix.** A replica that has the record gives it to the next era's replicas until each has it or has stopped, for at most 2 s. It stamps nothing meanwhile, which a review added: its ticks hid the outage from the log.

`workloads/replace.json`, with the lab and all 18 nodes on one core. Four runs of each build, side by side, with two handovers a run, before the review's change:

| | Before | After |
|---|--:|--:|
| Seconds from the first replica's restart to the last's | 1.6 to 3.3 | 0.1 to 0.5, and once 1.4 |
| Longest time with no answer to a voter: first handover | 2.4, 3.2, 3.6, 4.8 | 2.4, 2.9, 3.8, 3.9 |
| The same for the second, amid the closes | 4.8, 6.4, 7.9, 8.8 | 2.5, 3.8, 4.6, 6.5 |
| Owed ballots lost | 7, 8, 14, 14 | 0, 0, 0, 14 |

So one core still misses 3 s, and can still lose voters. That stays open as [the slow restart](slow-restart-loses-voters.md).

A voter's longest wait on simulated time, with 80 ms round trips, in 16 runs of each:

| Median and worst, in seconds | Before | After |
|---|--:|--:|
| One of four is lost | 2.19, 2.77 | 1.79, 2.63 |
| One of four retires, with two shards apart | 2.36, 2.49 | 2.36, 2.48 |
| From one keeper to four | 1.96, 2.00 | 1.51, 1.83 |

**Also tried.** In the worst of those, the gateway learns of the era 0.75 s after the boxes have opened. Having it ask every replica at once in an outage left that as it was (2.67 s at worst in 32 runs), and was not kept.

**Cost.** A replica of the next era that is silent puts the others' restart off by 2 s.

**Test.** `go test ./internal/node/ledger/handover -run TestAllReplicasRestartTogether`, in which a restart takes 3 s.
