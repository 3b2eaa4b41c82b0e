# The last check

Commit 07919b3, checked against [the promises](../docs/promises.md) by somebody who wrote none of it. Each run was made once,
unchanged, and none was repeated. **Of 31 runs, 26 passed. `rush-20` and `deadlines-200` broke promises of time. The soak failed its
test for leaks. It, `storm` and `churn` do not count, because the lab delivered a rollback late.** No run gave a wrong tally, lost an
acknowledged ballot or moved a fee wrongly.

Times are seconds. *Steal* is the share of processor time that the machine's host took, over the whole run; on the workstation
its worst second was 41 to 54% in every run. Runs marked \* had AVX-512 turned off. `smoke`, `power-cuts` and the soak are at
the toy profile, as they are written, and the rest at the standard.

| Run | Verdict | Polls complete; failed | Worst tally | Worst key | Receipt p99 | Steal |
|---|---|---|---|---|---|---|
| **The workstation: 32 cores, AVX-512 off** | | | | | | |
| `whale` trial | pass | 150; 0 | 0.33 | 3.31 | 0.64 | 16% |
| `rush` trial | pass | 300; 0 | 2.11 | 6.52 | 0.96 | 27% |
| `rush-20` | **FAIL** | 299; 1 | 24.3 | 50.0 | 999 | 26% |
| `rush-leader` | pass | 300; 0 | 3.73 | 8.88 | 1.43 | 32% |
| `full-poll` | pass | 21; 0 | 0.41 | 0.35 | 0.86 | 13% |
| **Virtual machines of 8 cores** | | | | | | |
| the soak, seed 511493958 | **FAIL** | 2,831; 169 | 8.12† | 8.54 | 999 | 6% |
| `smoke` | pass | 6; 1 | 0.27 | 0.28 | 0.51 | 0% |
| `combiners` | pass | 20; 1 | 0.28 | 1.61 | 0.67 | 8% |
| `disks` | pass | 60; 0 | 0.48 | 0.49 | 4.20 | 2% |
| `anchors`\* | pass | 48; 0 | 0.55 | 0.45 | 1.22 | 0% |
| `deadlines-80`\* | pass | 3; 9 | 1.63 | 1.78 | 999 | 0% |
| `deadlines-200` | **FAIL** | 3; 9 | 2.78 | 3.58 | 999 | 21% |
| `power-cuts`\* | pass | 25; 0 | 1.14 | 1.26 | 6.76 | 18% |
| `gateway-at-close` | pass | 32; 0 | 0.34 | 2.28 | 0.83 | 4% |
| `replica-at-close`\* | pass | 48; 0 | 0.94 | 2.10 | 0.80 | 0% |
| `storm`\* | **FAIL**, as a run | 34; 0 | 1.00 | 2.52 | 2.23 | 13% |
| `quiet`\* | pass | 2; 0 | 0.04 | 0.11 | 0.52 | 0% |
| **Trials, on the same** | | | | | | |
| `race`\* | pass | 1; 0 | 0.79 | 0.09 | 0.52 | 0% |
| `orphan`\* | pass | 1; 0 | 8.01, its deadline | 0.10 | 0.52 | 0% |
| `threshold` | pass | 1; 2 | † | 2.37 | 0.51 | 1% |
| `repair` | pass | 1; 0 | 0.05 | 0.11 | 0.52 | 2% |
| `loss`\* | pass | 1; 0 | 0.06 | 0.09 | 0.75 | 0% |
| `secrecy`\* | pass | 1; 0 | 0.10 | 0.12 | 0.52 | 1% |
| `dishonest-members` | pass | 8; 1 | 0.99 | 1.30 | 1.31 | 1% |
| `dishonest-gateway` | pass | 2; 0 | 0.08 | 0.27 | 3.42 | 6% |
| `flood`\* | pass | 1; 0 | 0.04 | 0.41 | 0.51 | 2% |
| **New workloads, on the same** | | | | | | |
| `lone-replica` | pass | 14; 1 | 1.19 | 3.67 | 3.17 | 5% |
| `three-disks`\* | pass | 24; 0 | 0.96 | 2.02 | 1.35 | 0% |
| `far-five` | pass | 16; 0 | 1.90 | 4.67 | 3.93 | 2% |
| `bare-threshold`\* | pass | 8; 1 | 0.87 | 0.72 | 1.36 | 4% |
| `churn`\* | **FAIL**, as a run | 80; 0 | 2.23 | 8.02 | 1.64 | 0% |

† Leaves out a poll that waited for a threshold: 6.0 s in the soak, 2.1 s in `threshold`.

The workloads for many machines were not part of this check. The new ones were written for it, and are not kept:

| Workload | Replicas; round trip | Committees | Faults |
|---|---|---|---|
| `lone-replica` | 1; 40 ms | 4 of 7, 3 of 5 | the replica is killed, cut off, slowed and paused; operators are wiped and rolled back |
| `three-disks` | 3; 60 ms | 6 of 11, 7 of 13 | leaders and followers are wiped and rolled back in turn; slow operators, a gateway cut off, a combiner killed |
| `far-five` | 5; 140 ms | 9 of 16, 3 of 4 | two replicas are under faults at once; seven members of one poll are rolled back |
| `bare-threshold` | 3; 30 ms | 11 of 20, 6 of 10, 5 of 9, 2 of 3 | 2,500 ballots with exactly t members in reach; a committee wiped; a poll a member short; the leader wiped at a close |
| `churn` | 5; none | 6 of 10, 4 of 7 | 60 polls start and close together; the leader is rolled back every 14 s; a tenth of the operators die every 8 s |

## What failed

- **`rush-20` broke the rule on receipts, and promise 4.** 587 ballots in 141 polls, all sent in the last 9 s, were owed a receipt and got none.
  In all, 4,869 of 23,836 valid ballots were not acknowledged. That left one poll a ballot below its minimum, and it was seen to fail 18 s after its close.
  The lab's own pause of an operator came 8 s late. It did not collapse as it had at f47e9cb: every poll got its key, and 299 completed.
  Of the processor time, the host took 26%, programs had 22% and the kernel 25%; from about 11 s before the close to 24 s after, 30%, 21% and 41%.
  So this does not show what a quiet machine would do.
- **`deadlines-200` broke promise 4.** After all replicas were killed, three polls were seen to fail 2.21 s after their return, against a limit of 2.
  This is [the known miss](coming-back.md).
- **The soak found an operator's live heap rising**, from 5.60 to 6.23 MB: 6,291 bytes a poll, against a limit of 4,096. Whether that is a leak is not known.
  Taken minute by minute, the mean floor was 6.4 MB in the 10th minute, 7.0 in the 13th, 6.8 in the 19th and 7.4 in the 24th, and fell to 5.5 as the load ended.
  One operator's moves by 2 MB or more from one minute to the next. In the first soak (02e6600) the same measure stayed between 6.8 and 7.4 over those minutes. A longer soak, or two heap profiles, would tell.
- **`storm`, `churn` and the soak each had one rollback of a replica come late**, by 3.58, 5.68 and 1.24 s, against a limit of 1. They broke no promise.
  The lab copies the folder of every replica that it might strike, one after another, and begins only `age` seconds ahead. In `storm` and `churn` a copy
  took about 2 s, and 5 s once, with an `age` of 4 and 5. So this is a fault of the lab, and any workload that rolled a replica back by a few seconds could meet it.
  The lab was then [mended](changed-tests.md#the-check-of-the-labs-earlier-copying-cb7df8d), and two of the three were run once more, with the same product. The soak was not.

| With the lab of cb7df8d; not among the 31 | Verdict | Polls complete; failed | Worst tally | Worst key | Receipt p99 | Steal |
|---|---|---|---|---|---|---|
| `storm`\* | pass | 34; 0 | 0.66 | 2.06 | 1.94 | 0% |
| `churn`\* | pass | 80; 0 | 2.34 | 3.62 | 1.12 | 0% |

| The soak's floors, early and late | Live heap, MB | Goroutines | Open files | Disk, MB |
|---|---|---|---|---|
| replica | 144, 146 | 131, 118 | 77, 80 | 338, 381 (59 KiB a poll, of 100 allowed) |
| gateway | 95, 94 | 140, 138 | 122, 117 | none |
| operator | **5.6, 6.2** | 28, 29 | 20, 24 | 0.47, 0.59 |

### The operator's heap, looked at afterward

This was not part of the check, and was done by an author. The soak's seed was played again at 88b39b2, with heap profiles taken after two collections.
The mean of the 36 operators that lived throughout, in MB:

| Minute | 10 | 15 | 20 | 26 |
|---|--:|--:|--:|--:|
| proofs' scratch memory | 0.97 | 1.05 | 1.21 | 1.18 |
| all else | 3.41 | 3.52 | 3.39 | 3.49 |

So what moved is the scratch memory that an operator keeps while it holds an anchor, four sets to a pool at most, and we found no leak. The soak's gauge
collects only once, so it also counts scratch that is on its way out; that would explain its jumps of 2 MB. The gauge and its limit are unchanged.

That run broke no promise and had no late fault, and its operators were level. But **it failed too, on a replica's heap**: 142.4 to 145.7 MB, which is 4,771 bytes
a poll against a limit of 4,096. Replicas were not profiled, and ran with a finer profiling rate than usual. The two soaks before it also rose by about 2 MB, within
the limit, so a slow leak there is not ruled out. [It was later traced](soak-memory.md) to the log's cache.

## What held

| Promise | In these 31 histories, with 178,830 acknowledged ballots |
|---|---|
| 1, one final state, the same at every replica, twice | held in all |
| 2, the tally and the ledger's list are exactly the ballots with receipts | held in all |
| 3, secrecy | held, as far as a history and the two trials that attack it can show |
| 4, a poll completes if a threshold is live | held in all |
| 4, or else fails within 2 s, by name | late in `rush-20` and `deadlines-200` |
| 5, the fee moves once | held in all |
| a ballot sent 5 s ahead gets a receipt | broken in `rush-20`. The other 999s are ballots sent later than that, or during an outage that excuses them |
| every submission is answered, and none is both counted and refused | held in all |
| ballots are kept | every audit was ok but six, which said "unavailable" with more than three members' disks lost or withheld: in `combiners`, `disks`, `loss`, `dishonest-members`, `far-five` and `bare-threshold` |
| a paused whale, a rush, a race of backups, dishonest nodes, repair | all eleven trials passed |
| a long run levels off | all but the operator's heap |

The README's speeds were not met here, on a busy host with AVX-512 off: in `rush` the worst tally took 2.1 s for its 0.85, and the worst key 6.5 s for its 6.1.

A script that shares nothing with the lab's checker judged all 31 raw histories again, working out from the fault log who was live. It agreed
on every run, down to the 587 ballots. It caught seven planted faults, and the two failures at f47e9cb. It does not judge whether faults landed, and its
excuse for an unavailable ballot is looser than the checker's.

At first it also blamed 8 ballots in the soak, and was wrong. A history holds the time at which the ledger closed a poll, which after an outage is later than the
time that was asked for. That one comes only from the seed, through the lab's `plan`. Given those times, all 8 were sent less than 5 s ahead.

## The earlier check, at f47e9cb

Nineteen of 21 runs passed, and no tally, final state or fee was wrong. Two failed, on the workstation:

- **`whale` broke promise 4.** 62 of 150 polls missed their key windows with enough members live, 61 of them as `LedgerUnavailable`
  though no replica was under a fault.
- **`rush-20` collapsed** while making keys and never recovered. All 300 polls failed, all were seen late, and 2,112 of 9,587 valid ballots were acknowledged.

`rush-leader` counted, but its worst tally took 6.2 s and 2,881 valid ballots were too late; the host took up to 24% of the processor time.
[overload.md](overload.md) has the cause and what was changed.
