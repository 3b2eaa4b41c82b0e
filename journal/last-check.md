# The last check

One build of commit bef39fc, checked against [the promises](../docs/promises.md) by somebody who wrote none of it. Each run was made once,
unchanged. **Of 41 runs, 34 passed and 7 failed.** `outages` and two of four soaks refused ballots that were owed a receipt, on quiet machines.
`whale`, `rush`, `rush-leader` and `rush-20` broke promises of time, on a workstation whose host took a third or more of its processors.
No run gave a wrong tally, lost an acknowledged ballot or moved a fee wrongly.

Times are seconds. *Steal* is the share of processor time that the machine's host took, over the whole run; on the workstation
its worst second was 49 to 68% in every run. Runs marked \* had AVX-512 turned off. `smoke`, `power-cuts`, `backlog`, `last-moment` and the soak are at
the toy profile, as they are written, and the rest at the standard.

| Run | Verdict | Polls complete; failed | Worst tally† | Worst key | Receipt p99 | Steal |
|---|---|---|---|---|---|---|
| **The workstation: 32 cores** | | | | | | |
| `whale` | **FAIL** | 86; 64 | 8.02 | 39.34 | 999 | 38% |
| `rush` | **FAIL** | 212; 88 | 19.61 | 91.01 | 999 | 43% |
| `rush-leader` | **FAIL** | 300; 0 | 3.46 | 57.96 | 999 | 33% |
| `full-poll` | pass | 21; 0 | 0.28 | 0.18 | 0.56 | 10% |
| `rush-20` | **FAIL** | 0; 300 | none | 109.23 | 999 | 40% |
| **19 virtual machines, 80 ms apart** | | | | | | |
| `outages` | **FAIL** | 98; 3 | 2.94 | 2.56 | 9.85 | 0 to 6% |
| **Virtual machines of 8 cores** | | | | | | |
| the soak, seed 506240410 | **FAIL** | 2,799; 201 | 8.50 | 8.84 | 999 | 0% |
| the soak, seed 728157794 | pass | 2,835; 165 | 5.54 | 5.71 | 6.65 | 0% |
| the soak, seed 190754953, fresh | **FAIL** | 2,824; 176 | 7.98 | 7.25 | 6.26 | 0% |
| the soak, seed 105497162, fresh | pass | 2,816; 184 | 8.03 | 7.54 | 999 | 0% |
| `smoke` | pass | 6; 1 | 0.03 | 0.27 | 0.48 | 0% |
| `combiners` | pass | 20; 1 | 0.17 | 0.24 | 0.65 | 0% |
| `disks` | pass | 60; 0 | 0.27 | 0.31 | 3.09 | 0% |
| `anchors`\* | pass | 48; 0 | 0.32 | 0.34 | 1.14 | 0% |
| `deadlines-80`\* | pass | 3; 9 | 1.67 | 1.63 | 4.77 | 0% |
| `deadlines-200` | pass | 3; 9 | 2.72 | 3.30 | 999 | 0% |
| `power-cuts`\* | pass | 25; 0 | 1.07 | 1.19 | 6.07 | 0% |
| `backlog` | pass | 24; 0 | 0.96 | 1.16 | 6.13 | 0% |
| `gateway-at-close` | pass | 32; 0 | 0.28 | 0.17 | 0.69 | 0% |
| `replica-at-close`\* | pass | 48; 0 | 2.06 | 1.29 | 0.58 | 0% |
| `storm`\* | pass | 34; 0 | 0.68 | 1.92 | 1.42 | 0% |
| `quiet`\* | pass | 2; 0 | 0.02 | 0.06 | 0.48 | 0% |
| **Trials, on the same** | | | | | | |
| `race`\* | pass | 1; 0 | 0.50 | 0.09 | 0.02 | 0% |
| `orphan`\* | pass | 1; 0 | 8.00, its deadline | 0.06 | 0.01 | 0% |
| `threshold` | pass | 1; 2 | † | 2.09 | 0.02 | 0% |
| `repair` | pass | 1; 0 | 0.03 | 0.08 | 0.51 | 0% |
| `loss`\* | pass | 1; 0 | 0.06 | 0.08 | 0.02 | 0% |
| `secrecy`\* | pass | 1; 0 | 0.06 | 0.07 | 0.02 | 0% |
| `dishonest-members` | pass | 8; 1 | 0.89 | 0.67 | 0.61 | 0% |
| `dishonest-gateway` | pass | 2; 0 | 0.03 | 0.11 | 2.80 | 0% |
| `flood`\* | pass | 1; 0 | 0.02 | 0.34 | 0.04 | 0% |
| **The check before's workloads** | | | | | | |
| `lone-replica` | pass | 14; 1 | 1.08 | 3.65 | 3.20 | 0% |
| `three-disks`\* | pass | 24; 0 | 0.82 | 2.05 | 1.42 | 0% |
| `far-five` | pass | 16; 0 | 1.87 | 4.54 | 3.32 | 0% |
| `bare-threshold`\* | pass | 8; 1 | 0.83 | 0.60 | 1.24 | 0% |
| `churn`\* | pass | 80; 0 | 2.11 | 4.09 | 1.18 | 0% |
| **New workloads** | | | | | | |
| `restarts-5` | pass | 32; 8 | 9.50 | 3.23 | 999 | 0% |
| `restarts-3` | pass | 26; 10 | 0.97 | 1.03 | 0.92 | 0% |
| `slow-peers` | pass | 70; 0 | 4.61 | 5.07 | 4.16 | 0% |
| `trickle` | pass | 18; 0 | 2.27 | 0.21 | 999 | 0% |
| `last-moment` | pass | 245; 5 | 0.26 | 0.21 | 0.45 | 0% |

† Leaves out polls that waited for a threshold.

`go test ./internal/replica/core -run 'Simulation$' -schedules 100000` passed too, with 13 million commands and 268,173 leaders.
Of the workloads for many machines, only `outages` was run. The new ones were aimed at the latest changes, and are not kept:

| Workload | Replicas; round trip | What it asks |
|---|---|---|
| `restarts-5` | 5; 50 ms | all replicas restart every 13 s; just before, the leader is wiped, rolled back, cut off or killed for longer |
| `restarts-3` | 3; 20 ms | all restart every 7 s, three times with one disk empty or old; a fifth of the operators die too |
| `slow-peers` | 3; 30 ms | 70 keys are made while replicas are slowed, and paused for about 3 s; the leader is wiped twice |
| `trickle` | 3; 10 ms | a few ballots a second; all replicas are paused, cut off or killed 4.6 to 7 s before each of six closes |
| `last-moment` | 3; none | 250 polls of one to three voters, open for 1.5 s, while gateways restart |

In `last-moment` 81 polls had their first ballot in their last 150 ms. Of those 72 were counted, and all were answered within 0.15 s. With the product
of 07919b3 all 81 were refused. That product passed `trickle` too, so `trickle` shows nothing about the change to the spacing of batches.

## What failed

- **`outages` refused 24 ballots that were owed a receipt**, where it had refused 2 at df1fcbf and 97 before that. All replicas were back at 49.0 s, for a close at 52.
  The ledger is now quicker: it had a leader at 49.75 (it was 50.4) and gave its first new receipt at 50.4 (51.6). But three polls each lost 7 to 9 ballots
  that were sent between 45.2 and 47 s, while ballots sent later to the same polls were counted by 51.1. That looks like one late or spoiled batch a poll; gateways do not log batches, but [the cause was found later](owed-receipts.md#copies-that-took-a-live-gateway-for-dead).
  Of the 4,807 receipts given by 52.3, only 1,403 were for the closing polls. One replica, which had also lost power 22 s earlier, opened only at 54.0.
  In those seconds one of the two gateways' machines was 13% idle, with 9% stolen. The other four faults broke no promise.
- **The soak of seed 506240410 lost the very ballot that [it had lost before](soak-memory.md#the-receipt)**, so 2dc7cb8 did not mend that. It was sent 35 ms after its
  poll's last ballot, and 0.35 s before all replicas were paused until after the close. Four other ballots waited 0.3 to 0.5 s in the four seconds before, so batches were
  evidently still being spaced. The two gateways had 18 to 26 submissions a second between them, and a member had just come back from a rollback; either can turn the spacing on.
- **The soak of seed 190754953 lost two.** All replicas were cut off for 4.8 s, until 0.73 s before a close, and had a leader 0.85 s after that. The ballots were sent early in the cut.
  The rule owes a receipt however little time is left beside an outage of under 5 s, so other seeds will meet this too.
- **`whale` broke promise 4**: 55 polls missed their key windows with enough members live, 39 of them as `LedgerUnavailable`, with no replica under a fault.
- **`rush` broke promise 4 and the rule on receipts**: 79 polls were seen to fail late, by up to 8 s, and 6 ballots were owed a receipt. Only 10,232 of 23,836 were acknowledged, and the lab itself sent 11,116 over 5 s late.
- **`rush-leader`** refused one ballot that was owed a receipt, and the lab was late with a fault. A sixth of its ballots were too late.
- **`rush-20` collapsed**, as it had at f47e9cb. No poll completed, 221 failed as `LedgerUnavailable`, and 1,471 ballots were owed a receipt.

### Was it the workstation, or the product?

While those four fell behind, programs had 10 to 20% of the processor time, and the kernel and the host nearly all the rest. In a profile of 6 s of `rush-leader`, 44% of all samples were
in the kernel's first touch of fresh pages, which is slow when the host must supply them. The checker's own builds overlapped the start of `whale`, and two short profiles were taken during `rush-leader`.
These runs were made to find the cause, and are not among the 41:

| Run | Product | Verdict | Worst key | Worst tally | Operators' CPU | Steal |
|---|---|---|---|---|---|---|
| `whale`, as above, on a machine that had not just held 2,000 nodes | bef39fc | **FAIL** | 39.3 | 8.02 | 768 | 38% |
| `whale`, straight after `rush` | 07919b3 | pass | 7.1 | 0.87 | 217 | 42% |
| `whale`, straight after `rush-leader` | bef39fc | pass | 2.5 | 0.30 | 165 | 15% |
| `whale`, after `full-poll` | 07919b3 | pass | 5.6 | 0.48 | 195 | 36% |
| `rush`, straight after `rush-20` | 07919b3 | **FAIL**, 177 violations | 16.4 | 24.7 | 840 | 48% |
| `rush`, straight after that | bef39fc | **FAIL**, 194 violations | 17.3 | 20.7 | 1,198 | 44% |
| `whale` with 500 operators and 75 polls on a quiet 8 cores, twice | 07919b3 | pass | 0.50, 0.44 | | 31, 36 | |
| the same, in turn with those | bef39fc | pass | 1.07, 0.39 | | 40, 34 | |

So the older product fails `rush` there in the same way, and the two are alike on a quiet machine. We think that it was the host. **That is not proved:** the older
product never failed `whale`, the newer used more processor time in the one pair of `rush`es, and no `rush` of bef39fc passed in this check.

An author ran bef39fc on a quiet 32-core machine meanwhile. `rush` passed three times of three, and `whale`, `rush-leader`, `rush-20` and `full-poll` once each;
[docs/performance.md](../docs/performance.md) has the figures.

## What held

| Promise | In these 41 histories, with 321,313 acknowledged ballots |
|---|---|
| 1, one final state, the same at every replica, twice | held in all |
| 2, the tally and the ledger's list are exactly the ballots with receipts | held in all |
| 3, secrecy | held, as far as a history and the two trials that attack it can show |
| 4, a poll completes if a threshold is live | broken in `whale` and `rush-20` |
| 4, or else fails within 2 s, by name | late in `whale`, `rush` and `rush-20`. In `deadlines-200` it took 1.6 s, and in `deadlines-80` 1.1 s |
| 5, the fee moves once | held in all |
| a ballot sent 5 s ahead gets a receipt | broken in `outages`, two soaks, `rush`, `rush-leader` and `rush-20`. The other 999s are ballots sent later than that, or during an outage that excuses them |
| every submission is answered, and none is both counted and refused | held in all |
| ballots are kept | every audit was ok but seven, which said "unavailable" with more disks lost or withheld than is promised: in `combiners`, `disks`, `loss`, `dishonest-members`, `bare-threshold` and, twice, a soak |
| a race of backups, dishonest nodes, repair | all nine small trials passed |
| a long run levels off | [in all four soaks](../docs/lab.md#the-soak) |

The README's speeds for `whale` and `rush` could not be checked on that host.

A script that shares nothing with the lab's checker judged all 41 raw histories again, working out from the fault log who was live. It found the same seven failures, down to
the 24, 1 and 2 ballots. It blamed two more runs, and was wrong. In a soak, three members dealt in the 9 ms before they were paused, and it keeps time in steps of 10 ms. In `restarts-5` it
takes any running majority for a quorum. There all five replicas had restarted, and one stayed out of reach, so the other four waited for it, for 6 and 7 s, as the promises say that they must.

## The check before, at 07919b3

Of 31 runs, 26 passed, and no tally, final state or fee was wrong. The workstation's host took 13 to 32%, and AVX-512 was off there.
`whale`, `rush` (worst tally 2.1 s), `rush-leader` (3.7 s) and `full-poll` passed.

- **`rush-20`** got every key and completed 299 polls, but 587 ballots were owed a receipt, and its worst tally took 24 s.
- **`deadlines-200`** saw three polls fail 2.21 s after the replicas' return, against a limit of 2. [That has since been shortened](coming-back.md#a-second-round).
- **The soak** found an operator's live heap rising by 6,291 bytes a poll, and when it was played again, a replica's by 4,771. [soak-memory.md](soak-memory.md) has the causes.
- **`storm`, `churn` and the soak** did not count, because the lab delivered a rollback late. It was [mended](changed-tests.md#the-check-of-the-labs-earlier-copying-cb7df8d), and the first two then passed.

## The first check, at f47e9cb

Nineteen of 21 runs passed, and no answer was wrong. On the workstation 62 of `whale`'s 150 polls missed their key windows, and all 300 of `rush-20`'s failed.
[overload.md](overload.md) has the cause and what was changed.
