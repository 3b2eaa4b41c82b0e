# Version 2 on many machines

The manual said this of builds of 2.0, on virtual machines that were 80 ms apart. [Version 3](the-day-on-shards.md) has its own runs.

## The whole day

`workloads/day.json` is 300 polls of 50,000 in 35 minutes, at up to 8,700 ballots a second, while operators, the leader and a gateway are killed and a replica is wiped. It has been run once, with d461799, on 159 machines.

**It ran to its end, but the checker did not pass it.** Four machines vanished after the last close, before their histories had been gathered. One had a tenth of the voters, and 30 of the audits. Every violation
that the checker lists is of a kind that those missing files must cause. So for that tenth it is not shown that every owed receipt came, or that the tallies are exact. [The journal](the-whole-day.md#the-run) has what could still be checked.

| | |
|---|--:|
| Polls complete, with their results' proofs verified | 300 of 300 |
| Ballots in those results | 14,999,541 of 15,000,000 |
| Of the 13.5 million whose histories we have: acknowledged and not in a poll's list; lost and owed a receipt | 0; 0 |
| Polls audited in full, with a verdict that we have | 270, all good, in 14 minutes |
| Receipt wait: median, p99, worst | 0.60 s, 0.84 s, 4.0 s |
| Tally wait: median, worst | 1.3 s, 2.4 s |
| The killed leader was level again, after it started | 8 s |
| The wiped replica, with 1.6 million leaves to copy | 63 s |

| In those 35 minutes | 5 replicas | 16 gateways | 2,000 operators |
|---|--:|--:|--:|
| Machines, and cores on each | 5 of 8 | 16 of 4 | 128 of 2 |
| How busy those were at the full rate | 35% | 38% | 20% |
| CPU of the nodes themselves | 21,930 s | 21,610 s | 52,670 s |
| The largest process | 1,319 MB | 561 MB | 131 MB |
| Written to disk | 1,421 GB | 0 | 1,033 GB |
| Kept; by the fullest | 23.6 GB; 4.8 GB | 0 | 971 GB; 3.7 GB |
| Received; sent | 190 GB; 210 GB | 520 GB; 3,080 GB | 2,830 GB; under 270 GB |

The operators' column lacks three machines of the 128. With those allowed for, a ballot cost 6.5 ms of CPU, and 68 KB was kept of it. The hosts took up to 17% of a machine's time.

| The ledger, at | 7 minutes | 14 | 21 | 28 | 35 |
|---|--:|--:|--:|--:|--:|
| Leaves, millions | 0.40 | 1.03 | 1.66 | 2.25 | 2.53 |
| The most that a replica had kept, GB | 2.0 | 2.7 | 4.0 | 5.2 | 5.3 |

**The ledger is the limit.** It took 1,500 batches a second, and in an earlier trial, not repeated, [collapsed at about twice that](the-whole-day.md#too-many-batches). In version 2.1 three replicas on one machine [keep their rate under twice that load](bugs/more-batches-than-the-ledger-takes.md). A busy poll makes five a second.

| What it would cost, at round list prices of a large cloud | | |
|---|---|--:|
| The nodes' 360 cores, for the 35 minutes | $0.05 a core-hour | $11 |
| The same machines for all 24 hours | | $430 |
| 1 TB of disk, for the 30 days' retention | $0.08 a GB-month | $80 |
| 3.5 TB sent, if all of it leaves its sender's cloud | $0.09 a GB | $315 |
| Auditing every ballot once, which sends about 1.8 TB more | | $160 |

So the day as it was run comes to about $400, or 3 cents for a thousand ballots, and most of that is the gateways' traffic.

## A rush

300 polls close in one second, with d461799. Three replicas had eight cores each, and [larger send buffers](../docs/runbook.md#prepare-any-machine).

| | Machines | Tally wait: median, worst | Target for the worst |
|---|--:|--:|--:|
| `rush-10000`, two runs | 49 | 1.91 s, 2.26 s; 1.97 s, 2.40 s | 1.8 s: missed |
| `rush-80`, with 1,500-byte packets | 20 | 3.95 s, 12.4 s | 1.5 s: missed |

With small packets the receipt wait's p99 was 12.8 s. Each packet costs these machines' tunnels processor time, and the operators' machines ran out of it, so that run does not show what slow start alone costs.
No promise was broken. [The journal](rush-at-a-distance.md) has the slower runs that came before, and where the time goes.

## A poll of a million

`workloads/million.json` sends 2,000 ballots a second to one committee of ten, while members, the leader and a gateway are killed. It ran with ddd4d22 on 20 machines, with two cores for each member.

| | |
|---|--:|
| Promises broken | none |
| Ballots counted, and tallied exactly | 999,952 of 1,000,000 |
| Lost, and [owed a receipt](../docs/promises.md#receipts) | 0 |
| Receipt wait: median, p99 | 0.60 s, 1.32 s |
| Tally wait | 1.7 s |
| CPU of all nodes for a ballot | 3.1 ms |
| Kept by the members; by the fullest | 66.8 GB; 7.2 GB |
| Auditing every ballot, from one machine | 309 s |

## Real power cuts

`workloads/outages.json` sends 96,000 ballots to 101 polls, which close in five waves. It ran on 19 virtual machines, 80 ms apart: five replicas with
four cores each, four gateways on two such machines, 500 operators on ten machines of two cores, and two of eight for the voters. The faults were made
from outside, and the build was e00ff40. A power cut drops every write that was not synced.

| Seconds | Fault | A wave closes at |
|---|---|--:|
| 24 to 32 | the leader loses power | 27 |
| 44 to 49 | all five replicas do | 52 |
| 68 to 72 | all operators do, and so every committee | 77 |
| 92 to 112 | the leader's clock is an hour ahead | 102 |
| 134 to 156 | two replicas, half the gateways and 30% of the operators are cut off | 137 |

| One run | |
|---|--:|
| Promises broken | none |
| Polls complete | 99 of 101 |
| Polls that failed by name, the cut having left them no threshold | 2 |
| Results that say that voters may have been shut out | 21 |
| Ballots with a receipt, those of the two failed polls included | 95,728 of 96,000 |
| Of those, after the close, having been in line | 4,004 |
| Lost, and [owed a receipt](../docs/promises.md#receipts) | 0 |
| The latest seal, of the 7.5 s allowed | 5.3 s |
| Tally wait: median, worst | 2.6 s, 6.2 s |

The hosts took 13% of the machines' time. [The journal](real-outages.md) has the other run.
