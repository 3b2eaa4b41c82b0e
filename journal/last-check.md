# The last check

The product, checked against [the promises](../docs/promises.md) by somebody who wrote none of it. Each run was made once, unchanged.
**Of 40 runs, 35 passed and 5 failed.** All 35 on quiet machines passed, among them `outages` and the two soaks that had failed before.
All five on the workstation failed, while its host took a quarter or more of its processors: `whale`, `rush`, `rush-leader`, `full-poll` and `rush-20`.
No run gave a wrong tally, lost an acknowledged ballot or moved a fee wrongly.

The check began at dc92a50. A review then found that its reuse of write-ahead logs was unsafe, which no run here showed. a91b8e1, the final product, takes that out and changes
how a blank replica copies blobs. **So the soaks and the workstation's runs are not of the final product.**

Times are seconds. *Steal* is the share of processor time that the machine's host took. Runs marked \* had AVX-512 turned off.
`smoke`, `power-cuts`, `backlog` and the soak are at the toy profile, as they are written, and the rest at the standard.

| Run | Verdict | Polls complete; failed | Worst tally† | Worst key | Receipt p99 | Steal |
|---|---|---|---|---|---|---|
| **a91b8e1: 19 virtual machines, 80 ms apart** | | | | | | |
| `outages` | pass | 100; 1 | 6.52 | 2.86 | 11.95 | 0 to 2% |
| **a91b8e1: virtual machines of 8 cores** | | | | | | |
| `smoke` | pass | 6; 1 | 0.04 | 0.27 | 0.50 | 0% |
| `disks` | pass | 60; 0 | 0.29 | 0.52 | 3.99 | 0% |
| `storm`\* | pass | 34; 0 | 0.73 | 2.06 | 2.16 | 0% |
| `power-cuts`\* | pass | 25; 0 | 1.15 | 1.23 | 5.96 | 0% |
| `blob-wipes` | pass | 140; 0 | 0.33 | 1.85 | 0.75 | 0% |
| `reused-logs` | pass | 60; 0 | 0.24 | 0.07 | 0.70 | 0% |
| a quarter of `rush` | pass | 75; 0 | 0.62 | 3.38 | 0.64 | 0% |
| **dc92a50: the same** | | | | | | |
| the soak, seed 506240410 | pass | 2,798; 202 | 7.84 | 8.12 | 999 | 0% |
| the soak, seed 190754953 | pass | 2,822; 178 | 8.09 | 9.49 | 5.10 | 1% |
| the soak, seed 530340267, fresh | pass | 2,836; 164 | 7.03 | 6.02 | 999 | 0% |
| `combiners` | pass | 20; 1 | 0.18 | 0.28 | 0.68 | 0% |
| `anchors`\* | pass | 48; 0 | 0.54 | 0.32 | 1.10 | 0% |
| `deadlines-80`\* | pass | 3; 9 | 1.66 | 1.47 | 999 | 0% |
| `deadlines-200` | pass | 3; 9 | 2.42 | 3.10 | 999 | 0% |
| `backlog` | pass | 24; 0 | 0.97 | 1.22 | 6.11 | 1% |
| `gateway-at-close` | pass | 32; 0 | 0.28 | 0.15 | 0.68 | 0% |
| `replica-at-close`\* | pass | 48; 0 | 2.07 | 0.40 | 0.66 | 0% |
| `quiet`\* | pass | 2; 0 | 0.02 | 0.07 | 0.49 | 0% |
| `short-cuts` | pass | 28; 0 | 1.96 | 1.86 | 999 | 0% |
| **dc92a50: the workstation, 32 cores** | | | | | | |
| `whale` | **FAIL** | 150; 0 | 3.84 | 18.66 | 999 | 23% |
| `rush` | **FAIL** | 293; 7 | 16.92 | 34.16 | 999 | 31% |
| `rush-leader` | **FAIL** | 227; 73 | 20.36 | 39.01 | 999 | 42% |
| `full-poll` | **FAIL** | 21; 0 | 0.70 | 0.39 | 999 | 30% |
| `rush-20` | **FAIL** | 97; 203 | 21.54 | 157.82 | 999 | 36% |

† Leaves out polls that waited for a threshold.

The other 15 passed at dc92a50 on 8 cores: the six workloads from `smoke` to `reused-logs`, and the trials `race`, `orphan`, `threshold`, `repair`, `loss`, `secrecy`,
`dishonest-members`, `dishonest-gateway` and `flood`. So did `go test ./internal/node/ledger/replica/core -run 'Simulation$' -schedules 100000`, with 13 million commands and 271,967 leaders.
(A first start of that was stopped unfinished, by a limit of 8 minutes that the checker had set too low.) Of the workloads for many machines, only `outages` was run. The new ones are not kept:

| Workload | Replicas; round trip | What it asks |
|---|---|---|
| `short-cuts` | 5; 40 ms | all replicas are cut off or paused before each of seven closes; six times for under 5 s, until 1 to 2.5 s before it |
| `blob-wipes` | 5; 20 ms | 140 keys are made while replicas are wiped five times, and the peers that they copy from are struck |
| `reused-logs` | 3; none | 24,000 ballots into 60 polls, while replicas are killed and rolled back. At dc92a50 their logs were seen to be reused |
| a quarter of `rush` | 3; none | 75 polls on 500 operators, with the same faults |

**`outages` passed narrowly.** All replicas were back at 49.0 s, for a close at 52. The ledger had a leader at 49.97 and gave its first new receipt at 50.6. Of the 717 owed ballots that were
then waiting, 71 had their receipts after 51.8, and the last at 52.06. It had failed all six runs before, so one pass does not show that it always will.

## What failed

- **`whale`** broke no promise, but failed as a trial. Keys took up to 18.7 s, so the pause covered the whole key windows of 26 polls, and not of 40.
- **`rush`** refused 1,378 ballots that were owed a receipt, and saw 7 polls fail up to 16.6 s after their deadline.
- **`rush-leader`** refused 211, and saw 73 polls fail up to 3.4 s after theirs. The lab itself sent half the ballots over 30 s late.
- **`rush-20`** refused 873, and 162 polls failed as `LedgerUnavailable` with no replica under a fault. In all three rushes the lab was also late with faults.
- **`full-poll`** refused 6, all sent 5.1 to 5.2 s before the close. It had passed in the checks before. The host took about half of the processors during its surge,
  no receipt came for a whole second, and 5,632 voters were too late in all.

These runs were made to find the cause, and are not among the 40:

| Run | Product | Verdict | Worst key | Worst tally | Operators' CPU | Steal |
|---|---|---|---|---|---|---|
| `rush`, as above | dc92a50 | **FAIL**, 223 violations | 34.2 | 16.9 | 1,301 | 31% |
| `rush` | bef39fc | **FAIL**, 212 violations | 4.3 | 15.3 | 712 | 30% |
| `full-poll`, with the simulation running beside it | bef39fc | pass | 0.28 | 0.25 | 219 | 26% |
| the same | dc92a50 | pass | 0.23 | 0.27 | 220 | 25% |
| a quarter of `rush` on a quiet 8 cores, as above | a91b8e1 | pass | 3.4 | 0.62 | 74 | 0% |
| the same, straight after it | bef39fc | pass | 2.0 | 0.62 | 57 | 0% |

bef39fc, which [passes `rush` on a quiet machine](version-1-performance.md), fails it on the workstation in the same way, so we think that it was the host. **That is not proved.** No whole `rush` of the newer
product passed in this check, and in both pairs of rushes it used more processor time. It also ran first in both, and fresh memory is slow on these machines. `full-poll`'s six ballots fell in the
1.5 s in which [gateways now send more batches](owed-receipts.md#a-ballot-that-waited), which may cost something when processors are short.

Afterwards the host fell quiet, and an author [ran a91b8e1 there](version-1-performance.md#the-latest-build). `whale`, `rush-leader`, `rush-20` and `full-poll` passed. `rush` ran three times in turn with
bef39fc's: the two used about the same processor time, and each failed once.

## What held

| Promise | In these 40 histories, with 346,952 acknowledged ballots |
|---|---|
| 1, one final state, the same at every replica, twice | held in all |
| 2, the tally and the ledger's list are exactly the ballots with receipts | held in all |
| 3, secrecy | held, as far as a history and the two trials that attack it can show |
| 4, a poll completes if a threshold is live | broken in `rush-20` |
| 4, or else fails within 2 s, by name | late in the three rushes. In `deadlines-200` it took 1.9 s, and in `deadlines-80` 1.1 s |
| 5, the fee moves once | held in all |
| a ballot sent 5 s ahead gets a receipt | broken in the three rushes and `full-poll`. The other 999s are ballots sent later than that, or during an outage that excuses them |
| every submission is answered, and none is both counted and refused | held in all |
| ballots are kept | every audit was ok but seven, which said "unavailable" with more disks lost or withheld than is promised: in `combiners`, `loss`, `dishonest-members`, `storm`, a soak and, twice, `disks` |
| a race of backups, dishonest nodes, repair | all nine small trials passed |
| a long run levels off | [in all three soaks](version-1-performance.md#the-soaks) |

The README's speeds could not be checked on that host. A script that shares nothing with the lab's checker judged all 40 raw histories again, working out from the fault log who was live.
It found broken promises in the same four runs, and in no other.

## The third check, at bef39fc

Of 41 runs, 34 passed, and no answer was wrong. Commit 27cf2e0 has the whole account.

- **`outages`** refused 24 ballots that were owed a receipt, in three polls. [Copies had spoiled their batches](owed-receipts.md#copies-that-took-a-live-gateway-for-dead).
- **The soak of seed 506240410** lost one, for the second time. It [was waiting for its batch](owed-receipts.md#a-ballot-that-waited) when all replicas were paused.
- **The soak of seed 190754953** lost two. All replicas were cut off for 4.8 s, until 0.73 s before a close, and had a leader 0.85 s after that.
- **`whale`, `rush`, `rush-leader` and `rush-20`** broke promise 4 or the rule on receipts on the workstation, whose host took 33 to 43%. In `rush-20` no poll completed.
  In further runs there, `whale` passed, and `rush` failed with both that product and 07919b3's. On a quiet machine an author saw all four pass.

## The check before, at 07919b3

Of 31 runs, 26 passed, and no answer was wrong. The workstation's host took 13 to 32%. `whale`, `rush`, `rush-leader` and `full-poll` passed.

- **`rush-20`** completed 299 polls, but 587 ballots were owed a receipt.
- **`deadlines-200`** saw three polls fail 2.21 s after the replicas' return, against a limit of 2. [That has since been shortened](coming-back.md#a-second-round).
- **The soak** found an operator's live heap rising, and when it was played again, a replica's. [soak-memory.md](soak-memory.md) has the causes.
- **`storm`, `churn` and the soak** did not count, because the lab delivered a rollback late. It was [mended](changed-tests.md#the-check-of-the-labs-earlier-copying-cb7df8d), and the first two then passed.

## The first check, at f47e9cb

Nineteen of 21 runs passed, and no answer was wrong. On the workstation 62 of `whale`'s 150 polls missed their key windows, and all 300 of `rush-20`'s failed.
[overload.md](overload.md) has the cause and what was changed.
