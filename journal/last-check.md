# The last check

Commit f47e9cb, checked against [the promises](../docs/promises.md) by somebody who wrote none of it. Each run was made once,
unchanged, and none was repeated. **Nineteen passed. `whale` and `rush-20` failed.**

Times are seconds. Runs marked \* had AVX-512 turned off. All but `smoke` are at the standard profile.

| Run | Verdict | Polls complete; failed | Worst tally | Worst key | Receipt p99 |
|---|---|---|---|---|---|
| **On the workstation, 32 cores** | | | | | |
| `whale` trial | **FAIL** | 88; 62 | 0.27 | 29.8 | 6.47 |
| `rush-20` | **FAIL** | 0; 300 | none | 67.5 | 999 |
| `rush-leader` | pass, but see below | 300; 0 | 6.16 | 7.42 | 999 |
| **On virtual machines of 8 cores** | | | | | |
| `smoke` | pass | 6; 1 | 0.26 | 0.27 | 0.56 |
| `combiners` | pass | 20; 1 | 0.19 | 0.35 | 0.72 |
| `disks` | pass | 60; 0 | 0.52 | 0.39 | 3.46 |
| `anchors`\* | pass | 48; 0 | 0.36† | 0.36 | 1.21 |
| `deadlines-80`\* | pass | 3; 9 | 1.66 | 1.51 | 999 |
| `gateway-at-close` | pass | 32; 0 | 0.27 | 0.82 | 0.64 |
| `replica-at-close`\* | pass | 48; 0 | 1.23 | 3.14 | 1.02 |
| `storm`\* | pass | 34; 0 | 0.75 | 2.28 | 1.53 |
| `quiet`\* | pass | 2; 0 | 0.02 | 0.06 | 0.49 |
| `race`\* | pass | 1; 0 | 0.48 | 0.07 | 0.51 |
| `orphan`\* | pass | 1; 0 | 8.00, its deadline | 0.06 | 0.51 |
| `threshold` | pass | 1; 2 | † | 2.10 | 0.50 |
| `repair` | pass | 1; 0 | 0.03 | 0.07 | 0.50 |
| `loss`\* | pass | 1; 0 | 0.03 | 0.08 | 0.75 |
| `secrecy`\* | pass | 1; 0 | 0.07 | 0.08 | 0.51 |
| `dishonest-members` | pass | 8; 1 | 0.88 | 0.91 | 1.17 |
| `dishonest-gateway` | pass | 2; 0 | 0.03 | 0.09 | 3.30 |
| `flood`\* | pass | 1; 0 | 0.03 | 0.60 | 0.51 |

† Leaves out a poll that waited for a threshold: 3.5 s in `anchors`, 2.1 s in `threshold`.

`rush`, `full-poll`, the soak and the workloads for many machines were not part of this check.

## What failed

- **`whale` broke promise 4.** 62 polls missed their key windows with enough members live, 61 of them as `LedgerUnavailable`
  though no replica was under a fault. 25 were seen to fail over 2 s late.
- **`rush-20` broke promise 4, the rule on receipts, and the lab's rule on traffic.** It collapsed while making keys and never
  recovered. 245 polls failed as `LedgerUnavailable` and 55 as `TooFewBallots`, all seen late. 2,112 of 9,587 valid ballots were acknowledged.
- **`rush-leader` counts, but should not be quoted as a success.** 2,881 of 23,836 valid ballots, all due in the last 4.6 s, were
  refused as `TooLate`. The lab itself took no sample from the 107th second to the 116th, and one repeated fault came 5.5 s late.

The cause is not known. The first two look like [the collapse that pacing was meant to end](pacing-draws.md): in `whale` the operators
used 12 to 22 cores for 30 s, and the ledger stopped keeping up. The workstation is a virtual machine, and during `rush-leader` its host
took up to 24% of its processor time; that was not measured in the other two. The lab called no run void. Touching 24 GB of memory
afterwards took 2 to 3 s, which gives no support to blaming cold memory. These were also the first runs on 2,000 operators since
747da08 changed the backoff, so a regression is not ruled out.

## What held

| Promise | In these 21 histories |
|---|---|
| 1, one final state; 2, the right result; 5, the fee moves once | held in all, the failed runs too |
| 3, secrecy | held, as far as a history and the two trials that attack it can show |
| 4, complete or fail on time | broken in `whale` and `rush-20` |
| receipts | owed and not given in `rush-20`. The 999 of `deadlines-80` is 12 ballots sent within 2.4 s of a close, as all replicas died |
| ballots are kept | every audit was ok but three, which said "unavailable" after more than three members' disks were lost: in `combiners`, `disks` and `loss` |

A separate script, which shares nothing with the lab's checker, read all 21 raw histories again. It compared every replica's final
records, added up the votes that had receipts, matched them to the ledger's list, and worked out every balance. It found nothing wrong.
It did not judge who was live. In an earlier history with one vote altered, both it and the checker named the poll.
