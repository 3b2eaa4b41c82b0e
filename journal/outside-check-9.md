# The ninth outside check

The first of handovers, meetings and dropped history. It was made with [the outside check](../docs/blackbox.md) by somebody who had written none of the product. They extended the checker, and then mended one bug that it found.

**No run gave a wrong tally, lost a ballot that had a receipt, failed an audit or moved money wrongly.** One wrong answer was found and mended. Promises of time were broken, and cost voters and polls.

## Runs

The runs on 046b6ec9 are those of `blackbox/run.sh`, six to eight at once on 21 cores. Other work took about ten of those during the first seven rows. Earlier runs had three cores, which other work often filled.

| Commit | Run | Seed | Polls | Ballots | Faults | Verdict, and [finding](#findings) |
|---|---|--:|--:|--:|--:|---|
| cf9882ac | a loss, and then calm | 0 | 6 | 410 | 0 | pass |
| | crash, 3 of 4 | 90911 | 54 | 2,793 | 13 | pass |
| | all gateways at once | 90912 | 26 | 1,439 | 6 | pass |
| | four handovers, twice | 0 | | | | unfinished, by [the driver's mistakes](#the-checkers-own-mistakes) |
| 5f32937a | two handovers, a meeting, and a retention of 30 s | 0 | | | | **unfinished**: 1 |
| | a meeting, with faults of gateways and replicas | 90921 | 52 | 1,489 | 10 | **P10**: 2 |
| | a loss, with errands, twice | 0 | 6 | 247 | 0 | pass, once the driver saved receipts with their eras |
| | upgrade from 2.1 | 0 | 14 | 199 | 1 | pass, once the checker was mended |
| that, later work, and the mend of 1 | the two handovers again | 0 | 12 | 268 | 2 | failed by the checker's mistakes |
| | and again | 0 | 12 | 274 | 2 | **P54**: 3 |
| 046b6ec9 | `retention` | 90955 | 45 | 2,268 | 8 | **P4, P5, P10, P17**: 2 |
| | `handovers` | 90955 | 30 | 1,496 | 5 | **P7, P54**: 3 |
| | `handovers-apart` | 90955 | 32 | 1,717 | 10 | pass |
| | `meeting` | 90955 | 59 | 3,237 | 14 | **P10, P38**: 2 |
| | `disks` | 90955 | 56 | 2,612 | 12 | **P4, P5, P7, P10, P17, P25**: 2 |
| | `outages` | 90955 | 34 | 1,951 | 9 | **P10**: 2 |
| | `upgrade` | 90955 | 34 | 1,801 | 6 | pass |
| | `changes` | 90955 | 30 | 948 | 7 | pass |
| | `boxdisks` | 90955 | 34 | 1,636 | 8 | pass |
| | `short-4` | 0 | 10 | 577 | 2 | pass |
| | `gateway-mix` | 90955 | 42 | 4,163 | 12 | pass |
| | `all-gateways` | 90955 | 26 | 1,615 | 6 | pass |
| | `loss` | 90955 | 26 | 1,625 | 6 | pass |
| | `power` | 90955 | 40 | 2,374 | 12 | pass |
| | `boxes` | 90955 | 50 | 2,455 | 12 | pass |
| | `cuts` | 90955 | 61 | 2,797 | 15 | pass |
| | `crash` | 90955 | 54 | 2,782 | 13 | pass |
| | `flaps` | 90955 | 45 | 2,426 | 11 | pass |
| | `misuse` | 90955 | 30 | 1,526 | 3 | pass |
| | `lying-peer` | 90955 | 34 | 492 | 8 | pass |
| | `lying-replica` | 90955 | 22 | 702 | 3 | pass |
| | `liar` | 90955 | 34 | 1,968 | 5 | pass |
| | `devices` | 90955 | 30 | 769 | 6 | pass |
| | `boxsyncs` | 90955 | 30 | 1,492 | 8 | pass |
| | `syncs` | 90955 | 35 | 1,991 | 8 | pass |
| | `runbook` | 0 | 14 | 814 | 3 | pass |
| | `hung-leader` | 0 | 18 | 1,097 | 4 | pass |
| | `members-off` | 90955 | 14 | 811 | 3 | pass |
| | `proxies` | 0 | 38 | 1,073 | 3 | pass |
| | `settings` | 90955 | 18 | 1,020 | 4 | pass |
| | `console` | 90955 | 30 | 364 | 6 | pass |
| | `clocks` | 90955 | 50 | 2,453 | 12 | pass |
| | `leave` | 0 | 18 | 1,095 | 4 | pass |
| | `calm` | 0 | 6 | 410 | 0 | pass |
| | `gateway` | 0 | 18 | 2,238 | 4 | pass |
| | `slow-open` | 0 | 10 | 1,180 | 2 | pass |
| | `gateway-cut` | 0 | 10 | 1,182 | 2 | pass |
| | `gateway-term` | 0 | 9 | 1,127 | 4 | pass |
| | `manifest` | 0 | 10 | 305 | 1 | pass |
| | `rollback-1` | 0 | 6 | 408 | 1 | pass |
| | `rollback-3` | 0 | 6 | 412 | 1 | pass |
| | `short-3` | 0 | 6 | 388 | 1 | **P34**: 4 |
| | `short-5` | 0 | 10 | 575 | 2 | pass |
| | `short-7` | 0 | 10 | 577 | 2 | pass |
| | `slow-links` | 90955 | 18 | 100 | 0 | pass |
| | `misread` | 0 | 22 | 747 | 3 | pass |
| | two retirements, a meeting, and a retention of 30 s | 90961 | 12 | 284 | 2 | **P54**: 3 |

The first three used the checker as it was. The last was played for a history to save, and is saved with its violation.
Time ran out during `reads`, `liar-of-two`, which have no verdict. Not played: `floods`, `whale`, `starve`.

## Findings

| | What happened | State |
|--:|---|---|
| 1 | After the retention, [a counted ballot was denied](bugs/dropped-ballot-is-denied.md): gateways never answered, clients would have said `NotCounted`, and the page that none was counted | mended |
| 2 | Replicas were slow to return, near closes with windows of 10 or 16 s. `disks` lost 94 voters and failed polls that were owed a result. `retention` lost 63, `outages` 56, and the two meetings 17 and 8. Each was told, and each result warned | open, as [the slow restart](bugs/slow-restart-loses-voters.md) |
| 3 | Five handovers paused the ledger for 2.9, 3.1, 4.5, 6.0 and 6.5 s, where the runbook says a second or two. Nobody was lost. The six of `handovers-apart` took 1.5 s on average | open. A handover restarts every replica, so it is listed with the slow restart. **It has no failing test of its own** |
| 4 | Three replicas stopped for 22 s when one restarted while another was down | open, [with no safe fix](bugs/restart-while-another-is-down.md). Four, five and seven now go on |

On 046b6ec9 another 463 voters with tickets were lost to [outages that outlasted the seal](bugs/outage-that-outlasts-the-seal.md), and 16 who used plain HTTP with their gateway. The checker excuses both, as before.

**Whose lateness is it?** Mostly the machine's. We first blamed the database's search for a flipped bit in a torn log, since four starts took 4.6 to 4.9 s to read a folder. But of the first 215 or so starts, the median took 0.16 s,
and all 15 that took over 2 s fell within the same 51 s, in five separate networks. That was while other work filled the processors. Not all of it is, though:

- `disks` lost one voter with no overload. Two wiped replicas of five took 2.4 s to serve, of which 1.0 s went in copying blobs.
- In the pause of 2.9 s, also with no overload, the others waited for the newcomer, which began its restart 1.4 s after them. In that of 6.5 s it learnt of the era 2 s after the first of them, though it should ask every 50 ms. Why was not found.
- A replica took 0.2 to 0.6 s from deciding to restart until it began to read its folder.

A box that is wiped just as a retention ends logs that no box gives it the expired ballots. It still becomes level.

## The promises

The list gains P54 to P60, and four narrowings that the manual had and it lacked. The seal's wait of 15 s and the dropping of receipts were already there.

| | [As narrowed](../docs/promise-list.md#narrowed-by-edition-3) |
|---|---|
| Broken, and open | P4, P5, P10, P17; of P25 only that a request is made in time, and of P7 only that the ledger serves within 6 s (2). Of P54 only its pause (3). P38, in the same outage as a P10 (2). P34, with three replicas (4) |
| Broken, and mended | P11, P18, P57 (1) |
| Held | P1, P2, P6, P8, P9, P14 to P16, P19 to P24, P26 to P33, P35 to P37, P39, P40, P43, P45, P46, P48 to P52 |
| Held in the part that was checked | P3, P41, P44, P47; P55 and P56, through the API alone |
| Not exercised | P12, P13, P42, P53, P58 to P60; and that no share is put off in an overload |

## Is the checker looser?

**Stricter.** The gate must open with half of the replicas. A saved receipt of every poll must pass `receipt check` and the audit. Every leaf's `bundles_before` is counted again. A move must obey each rule, and a refusal needs a cause.
It catches 45 new planted lies: 17 about handovers, 15 about moves, changes and rolls, and 13 about dropped history. The seal's wait of 15 s needed no allowance.

An earlier reader had found it too loose in two places. Warnings are judged while the settings change, and a lost box excuses at most 30 s, each with a planted lie. But only at the end of a run was a box required to be level in that time. A rule that requires it throughout was written last. It found nothing new in the 46 histories of 046b6ec9 that had ended by then.

**New allowances,** which no second reader has seen:

1. A handover counts as an outage of 20 ms, with the usual 2 s after it, and may hold a write up. It excuses no warning, no poll cut short and no `LedgerUnavailable`. Its pause may be 2.7 s, the slowest simulated figure in the manual.
2. After the retention an audit may say `unavailable`, and below the horizon an answer may be `Gone`.

### The checker's own mistakes

The driver ran `handover join` and `finish` again after they had succeeded, read the log of a newcomer that never started, and looked for newcomers' boxes in the founding, which stopped the first `handovers-apart` at once.
It saved receipts without their eras. The checker wanted `receipt check` to warn of shut-out voters, priced every poll for 30 days, and took `Gone` for a stale read.
With so short a retention keepers' pay rounds to nothing, so newcomers' pay is shown only by the runs with the default one.
