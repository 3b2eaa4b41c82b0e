# The last runs of version 2.1

Every whole run that was made to judge the last session's builds is here. The product's last change is c24ab9dc. Earlier ones are in [lab-runs-of-version-2-1.md](lab-runs-of-version-2-1.md).
All machines were virtual, with 32 cores of an AMD EPYC.

## Against version 2.0

On a quiet machine, with two workloads at a time, each on 16 cores. The builds ran in turn. [Version 2's figures](version-2-performance.md#version-21) have `rush` and `full-poll` on c24ab9dc.

| Workload | Build | Verdict | Complete | Lost (owed) | Worst tally, s | Worst receipt, s |
|---|---|---|--:|--:|--:|--:|
| `rush-tight` | 0762436 | **fails**, twice | 298, 298 | 5,469 (4,190), 4,235 (3,053) | 23.8, 29.7 | none |
| | e0b4910e | **fails**; passes | 300, 300 | 755 (70), 3 (0) | 18.4, 11.8 | none, 21.9 |
| | 97ab6448 | passes, twice | 300, 300 | 185 (0), 57 (0) | 11.7, 11.7 | 21.4, 21.8 |
| | e750ed01 | passes; **fails** | 300, 300 | 3 (0), 841 (47) | 15.0, 19.0 | 24.1, none |
| `rush-4` | e0b4910e | **fails** | 300 | 4,360 (3,828) | 29.6 | none |
| | 97ab6448 | **fails** | 264 | 5,990 (5,266) | 36.7 | none |
| | e750ed01 | **fails** | 131 | 10,510 (8,842) | 40.7 | none |
| `rush-7` | 0762436 | passes | 300 | 4 (0) | 7.1 | 7.0 |
| | e0b4910e, 97ab6448, e750ed01 | pass | 300 each | 5, 1, 5 (0) | 5.2, 6.4, 6.6 | 11.7, 5.0, 13.1 |
| `rush-80` | e0b4910e, 97ab6448 | pass | 300 each | 71, 59 (0) | 4.8, 4.3 | 5.6, 10.4 |
| `line` | e0b4910e, 97ab6448 | pass | 57 each | 1, 1 (0) | 10.1, 10.1 | 9.6, 9.7 |
| `rush-leader` | 0762436, e750ed01 | pass | 300 each | 2, 5 (0) | 4.4, 4.0 | 4.7, 4.9 |
| `rush-follower` | 0762436, e750ed01 | pass | 240 each | 48, 47 (0) | 2.0, 2.3 | 2.0, 2.0 |

These come from two machines, one for 0762436 and e750ed01 and one for the other two. e750ed01 still had [a fix that was then undone](bugs/jammed-leader-keeps-the-lead.md).
`rush-4` swings widely. On yet another machine e0b4910e completed 145 polls and lost 8,165 owed ballots, and c24ab9dc completed 300 and lost 3,711; both passed `whale` beside it.
Two more runs of each, beside `combiners` and `gateway-dies`, were cut off after 250 s on a busy host, with no result.

On a third machine, 0762436 and e0b4910e each ran `rush-20`, `rush-80`, `line`, `rush-leader`, `full-poll` and `rush-follower` once. Every poll completed, and no owed ballot was lost. The checker's verdicts were not kept.

## On a shared machine

| Run | Build | Cores | Outcome |
|---|---|--:|---|
| `make test-trials`: the whole `siege` with its raids and checks of time, `dishonest-replica`, `threshold`, `upgrade` and the runbook at full pace | e750ed01 | 10 | passes |
| `anchors`, `backlog`, `deadlines-80`, `deadlines-200`, `disks`, `gateway-at-close`, `gateways-hung`, `kinds`, both `mixed`, `power-cuts`, `quiet`, `replica-at-close`, `split-at-close`, `storm`, `survey` | e0b4910e | 6 | all pass |
| Seven of those, and the ten small trials | 97ab6448 | 4 | all pass |
| Those sixteen workloads, `smoke`, and the ten small trials | c24ab9dc | 5 or 8 | all pass |
| The soak | c24ab9dc | 5 | breaks no promise in 3,000 polls and 610 faults, but **[fails its test for leaks](bugs/replicas-grow-in-the-soak.md)** |
| `make test` | 327e1252, c24ab9dc | 2 | passes, in 36 and 45 minutes |
| 100,000 schedules from seed 7,000,001 | e0b4910e | | one fails, at [the gate](bugs/gate-waits-for-a-failed-peer.md) |
| 200,000 schedules from seed 9,000,001 | c24ab9dc | | four fail, each only by a limit on time |

Of those four, 9149559, 9160274 and 9189365 kept a replica at [the gate](bugs/gate-waits-for-a-failed-peer.md) for 2.3 to 4.5 s, with a lost leader and other faults. They pass on e0b4910e, whose judge allowed 5 s there.
In 9092747 [a failure was seen late](bugs/restarted-gateway-waits-for-a-cut-replica.md).

Of the large workloads, only `rush`, `full-poll`, `whale` and `rush-4` have a result on c24ab9dc. `combiners` and `gateway-dies` have none on a quiet machine; on four cores the second failed, with the builds from before and after the session's first fixes.
