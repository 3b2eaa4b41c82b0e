# The lab's runs of version 2.1

These are the early runs; [the last](last-runs.md) are apart. Every early run is here, once each unless it says otherwise. All had four cores or fewer of a shared machine, whose load was over 200 on 32 when it was looked at, and whose disk was often busy.
Some had a compiler or another small network beside them. The builds were made while the fixes were still landing: A is 2378546, B is cb60dd3 and C is 522ecf6.

## The new attacks, against version 2.0

Each fails on 0762436, and for the reason that it was written for. [Another entry](lab-faults-and-load.md) says what they do.

| Raid | Version 2.0 | Version 2.1 |
|---|---|---|
| `slices` | the new poll fails as `KeyGenTimeout` | passes on C |
| `lists` | the new poll has no key after 30 s | passes on A |
| `casts` | no receipt in 30 s | passes on A |
| `headers` | another caller gets no answer | passes on A; the slowest call took 0.21 s |
| `wordless` | neither the list nor the watch can be read | passes on A |
| `line` | the fragile poll's voters get `Overloaded` | passes on C; the gateway peaked at 568 MiB |
| `memory` | an operator passes 1 GiB | passes on A, at 407 MiB |
| `disks` | 24 batches, where 12 are allowed | passes on A |
| `repairs` | no piece in 15 s | passes on A, in 28 ms |

Drafts went wrong in the lab itself. `slices` with 8 polls and `line` with 140 passed on both versions, and were made larger. Two drafts of `line` could not keep their ballots in line, and one waited
in C's new lobby until it was stopped. One of `wordless` did not pin its watch.

| Act, with one liar of three that follows | Version 2.0 |
|---|---|
| `denials` | a counted voter is told `NotFound` in 6 of 40 look-ups |
| `cache` | a minute after the lying, no voter can open the poll |
| `address` | `GetStatus` fails, and then repeats the 20,000 letters |
| `away` | 3 of 5 operators are marked away |
| `epochs` | all 5 members keep their first key |
| `totals` | an operator passes 1 GiB |
| `shares` | the poll fails |
| `sweep` | the poll has no key after a minute |

The whole of `dishonest-replica` on C passed in three casts, and **failed** with one liar of three that leads. One operator was marked away, which was [a bug](bugs/liar-has-two-heartbeats-running.md).
And two things were wrong with the trial. After a fork the honest replicas now stop serving, so the last controls could not follow it; that split now has a network of its own. And the audit named the liar
in the other of its two sentences. That cast then passed with `--quick`, at the toy profile with five members. The whole was not run again.

Not among the attacks: a leader that keeps replicas in the past to stop operators, which needs seven replicas and has its own test in `lab/liar`; and the full disks and failed syncs behind some of these bugs.

## The siege

One whole run, on A and four cores, **failed**. Nodes and lab together took 497 of the 532 processor seconds that there were, and the lab sent 2,285 of 2,773 ballots over 5 s late, so the run does not count.
Only 2,163 of 3,420 voters were acknowledged, and the check of p99 failed. All ten polls completed, no owed ballot was lost, the slowest observer took 2.7 s, and memory peaked at 968, 1,158 and 157 MiB.
The siege is meant for ten cores, and **has not been run on ten with this version**.

## Workloads and trials

| Run | Build | Verdict | Polls complete | Ballots lost (owed) |
|---|---|---|--:|--:|
| `mixed-5-of-7` | A | **does not count**: [a rollback came 16.9 s late](bugs/lab-rolls-back-late.md), and 2,473 ballots over 5 s late | 19 of 19 | 5 (0) |
| `mixed-5-of-7` | A, with the lab partly mended | **does not count**: every fault landed, but 55 of 3,080 ballots were over 5 s late, with a compiler on the same cores | 19 of 19 | 17 (0) |
| `mixed-5-of-7` | B | passes | 19 of 19 | 27 (0) |
| `mixed-4-of-5` | B | passes | 19 of 19 | 101 (0) |
| `smoke` | B | passes | 6 of 7 | 0 (0) |
| `backlog` | A | passes | 24 of 24 | 12 (0) |
| `backlog` | C | passes | 24 of 24 | 14 (0) |
| `power-cuts` | A | passes | 25 of 25 | 13 (0) |
| `power-cuts` | C | passes | 25 of 25 | 12 (0) |
| `gateway-at-close` | A | passes | 32 of 32 | 32 (0) |
| `gateway-at-close` | C | passes | 32 of 32 | 8 (0) |
| `replica-at-close` | C | passes | 47 of 48 | 1 (0) |
| `split-at-close` | C | passes | 24 of 24 | 0 (0) |
| `gateways-hung` | C | passes | 8 of 8 | 20 (0) |
| `deadlines-80` | C | passes | 3 of 12 | 17 (0) |
| `storm` | C | passes | 34 of 34 | 15 (0) |
| `anchors` | C | passes | 48 of 48 | 0 (0) |

The trials `race`, `orphan`, `threshold`, `repair`, `loss`, `secrecy`, `dishonest-members`, `dishonest-gateway`, `flood` and `upgrade` each passed on B, at the standard profile on three cores.
`whale` and `rush` need a large machine, and were not run. `quiet` was stopped as it began, for want of time, and no other workload was run.

## Crowded tests

[The causes](bugs/tests-that-asserted-speed.md) have their own file.

| Test | Crowding | Before | After |
|---|---|---|---|
| `TestRunbook` | four on two cores | 4 of 4 fail | not run; a first mend, which only bounded the polls under way, failed 4 of 4 |
| | one on one core | 1 of 1 fails | passes 1 of 1. That first mend failed; so did a second, which left the minute for the replay |
| `TestDensePollsStopEveryWatchForGood`, with `-race` | three to five processes on two cores | 2 of 2 fail | passes 3 of 3. With only a longer wait, one of two was still starting over after four minutes |
| `TestHistoryResumesFromPeersOfVersionTwo`, with `-race` | the same | one passed in 165 s, and three were stopped unfinished | passes 3 of 3, in up to 319 s |
| `TestALongOutageNeverEnds`, with `-race` | the same | 2 of 2 fail | passes 2 of 2 |
| `TestRealPolls` | two on one core | | passes 2 of 2, unchanged |

With half a core for its fifteen nodes, `TestRunbook`'s polls failed as `LedgerUnavailable`, while every replica kept proposing the same seals.
