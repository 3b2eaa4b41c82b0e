# The lab in edition 3

**The problem.** The checker's rules named the committee as the taker and keeper of ballots. In edition 3 that would excuse a lost voter for a dead member, and blame the ledger for a dead shard.
The workloads, their seeds and the checker's limits had to stay as they were.

## Every change to the checker

No constant changed. A history with no `edition`, or an earlier one, is judged as before. The tests are in `internal/lab/check/boxes_test.go`, which also plants each of `wrongHistories` in edition 3, with and without shards.

| | Change | Effect | Test |
|--:|---|---|---|
| 1 | A try's `in_line` is its first ticket. The voters record that; the checker's code is the same | looser by design: a ballot that a gateway held with no ticket is owed only by the time of its sending, and only gateways that gave tickets count among the two that can strand it | `WhoIsOwedAReceiptWithBoxes` |
| 2 | Receipts, and the seal's due time, no longer wait for t members | stricter | that, and `WhenTheSealIsDueWithBoxes` |
| 3 | Those two, and the decryption window, need Q boxes of the poll's shard. The draw, the key and the 2 s in which a failure must show do not | looser, only with `shards` | those, and `ABoxsFaultIsTheLedgers` |
| 4 | A fault on one of those boxes allows `LedgerUnavailable` for the decryption window. With no Q boxes in all of it, `DecryptionTimeout` is a violation | both, only with `shards` | `ABoxsFaultIsTheLedgers` |
| 5 | `CommitteeUnreachable` is a violation | stricter | the same |
| 6 | The backlog's allowance is divided by the shards | stricter | `WhoIsOwedAReceiptWithBoxes` |
| 7 | Any trouble in a seal needs a reason, as `cut_short` does. A member's fault is none, and that of one of the poll's boxes is one | stricter, but for the box | `ASealWarnsOnlyForAReason` |
| 8 | "Unavailable" is excused only by more than Q − 1 of the shard's disks, with the same 30 s for a repair. With boxes inside the replicas it is never excused | stricter, but for boxes apart | `BallotsSurviveAllButQBoxes` |
| 9 | Keepers' balances are read, and must rise by their logged part, which must fit in the charges | new | `KeepersGetTheirPartOfTheCharge` |

Three choices:

- **Audits with boxes inside.** The rule for boxes apart would excuse two replicas wiped within 30 s. No replica's fault excused an audit in edition 2, so that would have been looser on the same workload.
- **W and V.** The design lets the seal come later for a voter who vanishes or stalls. The lab has no such voter, and a submission with no answer is already a violation. So there is no allowance, until a history can show one.
- **The shard** is the ledger's word, in the record. The checker does not know that it was the least booked.

The checker never knew how a fee is split among members, so halves for thirds changed nothing. Nor does it know the price of room: a log that gave keepers nothing would pass.

## The first runs

Each is `run WORKLOAD --edition 3`, on six cores of a 32-core virtual machine whose load reached 114. Those marked \* shared the six with another run or a build for some of their time, so their waits say little.

| Workload | Build | Outcome | Complete | Lost (owed) | Worst tally, s |
|---|---|---|--:|--:|--:|
| `smoke` | 52b6b98b | passes, at the first try | 6 of 7, as planned | 0 of 312 | 0.19 |
| `gateway-at-close`\* | 52b6b98b | passes | 32 of 32 | 0 of 1,080 | 3.3 |
| `split-at-close`\* | 52b6b98b | passes; 5 cut short | 24 of 24 | 0 of 810 | 2.8 |
| `gateways-hung`\* | 52b6b98b | passes | 8 of 8 | 14 (0) of 814 | 1.3 |
| `replica-at-close`\* | 52b6b98b | passes | 48 of 48 | 1 (0) of 1,002 | 2.2 |
| `kinds`\* | 52b6b98b | passes | 12 of 12 | 1 (0) of 9,000 | 0.4 |
| `deadlines-80`\* | be5734fe | passes; 9 fail rightly | 3 of 12 | 12 (0) of 308 | 2.2 |
| `anchors`\* | be5734fe | passes | 48 of 48 | 0 of 3,033 | 0.7 |
| `storm`\* | be5734fe | passes | 34 of 34 | 19 (0) of 1,315 | 13.0 |
| `disks`\* | be5734fe | passes, with all 60 audits | 60 of 60 | 1 (0) of 6,996 | 2.8 |
| `backlog`\* | be5734fe | passes; 4 excused as `LedgerUnavailable` | 20 of 24 | 16 (0) of 4,040 | 8.6 |
| `power-cuts`\* | be5734fe | **fails** | 25 of 25 | 78 (**54**) of 5,400 | 13.7 |
| `survey`\* | be5734fe | **does not count:** the lab sent 9,863 ballots over 5 s late | 15 of 15 | 2 (0) of 14,665 | 0.6 |
| `power-cuts` | B | passes | 25 of 25 | 9 (0) of 5,400 | 2.7 |
| `split-at-close` | B | passes; 1 cut short | 24 of 24 | 0 of 810 | 2.2 |
| `survey` | B | passes, though the lab was 2.4 s behind, and sent 840 after their close | 15 of 15 | 5 (0) of 14,665 | 0.6 |
| `mixed-4-of-5` | B | passes | 19 of 19 | 6 (0) of 6,215 | 5.8 |

B is 5288c0fa before it was rebased.

**`power-cuts`.** All five replicas return 3 s before a close. Three things went wrong at once, and we did not measure them apart:

1. Gateways took the boxes' silence for a shard out of reach, and refused the ballots that they held, which then had to be uploaded again. 8aee1319 mends that, and B has it.
2. The run had about three cores, since `disks` ran beside it. The lab itself took no sample for 8 s. We had guessed that two small workloads would fit; that spoilt `survey` too.
3. A box opens only once it has learnt the time and then the settings from a serving ledger: 1.9 to 2.7 s after its replica in the run that failed, and 0.8 to 1.1 s in the other.
   [That was changed next](#after-a-power-cut). In the run that passed, receipts flowed again 3 s after the processes started, where the checker takes 2 s for granted.

**The total after a leader's fault.** A box offered its total to the leader that it last heard of, and to the others a second later. In `split-at-close` the median wait for a total was 1.06 s, against 0.03 s with no fault, and
polls ended 0.25 s before their deadlines. Now the others get it after 0.25 s unless the leader has taken it: median 0.28 s, and worst still 1.15 s, in one run each. Offering it to all at once would send n² totals for every poll, and was not tried.
A leader that is slow in a rush will now draw the extra offers sooner. That is not measured.

**The upgrade trial** goes from edition 3 to 4. Replicas learnt a gateway's edition only from a call that edition 3 does not make, so the next would have waited its hour. We saw that by reading, and each beat now says it.
The trial then passed at the toy profile with its limits unchanged: 25 of 25 polls, and the edition began at 35.8 s of the 45 allowed.

## After a power cut

| Step | Before | Now |
|---|---|---|
| the time | first, with pauses that doubled to 10 s | after the settings, beside the polls' records. A `Held` and the level mark still wait for it |
| the settings | a barrier, after the time | asked for every 50 ms, so the question is waiting when a leader comes |
| reading the folder, and its syncs | after both | at once, if the genesis lists the box |
| a gateway's store | refused, and sent again up to a second later | kept until the box serves, for at most W, if the genesis lists the gateway. Any gateway probes every 125 ms while it lacks Q boxes |
| a poll's record | a round trip and a barrier: 0.32 to 0.50 s in one trace | a round trip. The barrier comes only if no Q agree, since of any Q an honest one has signed the latest checkpoint |
| its key; the check and one sync; the bundle and its leaf | | the same |

We suspected shunning and `loseReach` too. By reading, neither costs anything here: all boxes are shunned alike, and no shard is given up until W after the ledger's return.

These are in simulated time, with five replicas and eight ballots cast during the outage: milliseconds from a ready quorum to the last receipt. Each is of three runs, and the last row of twelve.

| | 80 ms, out for 5 s | 80 ms, out for 13 s, with two back early | 2 ms, from the restart |
|---|--:|--:|--:|
| edition 2 (its first receipt: 190 to 330) | 590 to 650 | 625 to 657 | 127 to 205 |
| edition 3, before | 1,170 to 1,370 | 1,900 to 2,460 | 358 to 537 |
| the box's changes | 729 to 730 | 700 to 710 | 217 to 235 |
| and the gateway's probes | 730 | 710 to 730 | 128 to 170 |
| and no barrier | 513 to 560 | 560, out for 7 s | 80 to 143, for one ballot |

Each of these is `run WORKLOAD --edition 3` unless it says otherwise, on seven cores that others' work shared, at a load of 60 to 280. A is 00276ebb, B has the first two changes, and C is d87e7152 before it was rebased.

| Workload | Build | Outcome | Complete | Lost (owed) | Worst tally, s |
|---|---|---|--:|--:|--:|
| `power-cuts` | A | passes | 25 of 25 | 10 (0) of 5,400 | 4.6 |
| `mixed-5-of-7`\* | A | passes; 17 seals warn | 19 of 19 | 1 (0) of 6,215 | 6.5 |
| `gateway-dies`\* | A | **does not count:** the lab sent 4,907 ballots over 5 s late. No other violation | 1 of 1 | 2 (0) of 32,768 | 0.3 |
| `line`\* | A | **does not count:** the same for 6,022. No other violation | 57 of 57 | 9 (0) of 33,841 | 15.4 |
| `power-cuts` | B | passes, as the load reached 280 | 25 of 25 | 11 (0) of 5,400 | 5.2 |
| `combiners`\* | B | passes | 20 of 21, as planned | 0 of 744 | 0.3 |
| `power-cuts`, edition 2 | B | passes | 25 of 25 | 10 (0) of 5,400 | 1.4 |
| `power-cuts` | B | passes. It was meant for C, whose build had failed | 25 of 25 | 10 (0) of 5,400 | 2.9 |
| `power-cuts`\* | C | passes | 25 of 25 | 11 (0) of 5,400 | 3.3 |
| `mixed-5-of-7`\* | C | passes; 17 seals warn | 19 of 19 | 2 (0) of 6,215 | 6.4 |

Two traced runs of `power-cuts`' first fault alone passed too. `one-poll` and `outages` were not run: each needs over 10 GB for its ballots, and is meant for many machines.

| Seconds from the restart, in those runs of `power-cuts` | A | B | B | C | Edition 2 |
|---|--:|--:|--:|--:|--:|
| a leader | 0.88 | 1.18 | 0.91 | 0.91 | 0.81 |
| the first replica's box serves | 1.75 | 1.45 | 1.18 | 1.20 | |
| the first receipt of a ballot that was cast in the outage, or later | 2.86 | 3.18 | 2.19 | 2.47 | 1.42 |
| the closing polls' ballots of the outage: the median receipt | 3.20 | 3.68 | 2.34 | 2.70 | 2.50 |
| and the last | 5.02 | 6.34 | 3.92 | 4.72 | 2.57 |

**So on crowded cores it is still over 2 s,** and one run of each cannot show a gain beyond the box's opening. In a trace of C, 25 polls' records and keys took 0.35 s, the `Held`s came 0.2 s later,
and bundles took 0.3 to 0.4 s. Fetching a key beside its record would save a round trip, and was not built.

**The backlog also drains more slowly than in edition 2.** Our guess, not measured: a queue's pace is forgotten in an outage, so each of 25 polls begins with room for two ballots, and the others' voters must be invited.

**A false ballot can [make a seal warn](bugs/false-ballot-makes-a-seal-warn.md).** Every seal of `power-cuts` that warned had given one voter up at a gateway. Each time, a ballot with a false proof had been offered there, and refused by others first.
