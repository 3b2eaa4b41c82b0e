# The seventh outside check

The first of [edition 3](../docs/ballot-path.md), made with [the outside check](../docs/blackbox.md) by somebody who had written none of the product. They extended the checker, and then mended three of the bugs that it found.
No run gave a wrong tally or moved money wrongly. Four or five runs at once, and builds, kept the eight cores nearly full, so every time below is of a crowded machine.

## Edition 2

| Commit | Run | Seed | Polls | Ballots | Faults | Verdict |
|---|---|--:|--:|--:|--:|---|
| 912a8b7e | console, errands, lost replies | 70931 | 29 | 251 | 6 | pass |
| | upgrade from 2.0, with console and errands | | 58 | 2,421 | 15 | pass |
| | changes, two consoles, reminders | | 30 | 712 | 7 | pass |
| | crash | | 54 | 2,277 | 13 | pass |
| | disks | | 57 | 2,633 | 13 | **P5, P10**: finding 4 |
| | liar, errands | | 34 | 1,561 | 5 | pass |
| | gateway-mix | | 42 | 3,483 | 11 | pass |
| | cuts | | 61 | 2,562 | 15 | **P5**: 8 |
| 00276ebb | upgrade from 2.1, with console and errands | 70947 | 42 | 983 | 7 | **P23**: 3. Four more were the checker's mistakes |
| a9001a80 | page, module, console, errands | 70956 | 30 | 628 | 6 | pass |
| | power, errands | | 38 | 1,932 | 11 | pass |
| d87e7152 | upgrade from 2.1, after the fix | 70947 | 42 | 982 | 9 | pass |

## Edition 3

"Apart" means that each box was a process of its own.

| Commit | Run | Seed | Polls | Ballots | Faults | Verdict |
|---|---|--:|--:|--:|--:|---|
| b6ef185a | calm, errands | 0 | 6 | 248 | 0 | pass |
| 990a7fb6 | members off | 70938 | 14 | 729 | 3 | pass, but a starved driver sent half of its ballots late |
| 00276ebb | calm, errands | 0 | 6 | 241 | 0 | pass |
| | boxdisks, apart | 70943 | 34 | 1,620 | 8 | **P4, P10, P17, P35, P36**: 1 |
| | gateways, and second faults | | 50 | 2,383 | 15 | pass |
| | boxes, two shards apart | | 50 | 2,377 | 12 | pass |
| | crash | | 54 | 3,075 | 13 | pass |
| | disks | | 58 | 3,015 | 13 | **P10, P17**: 2 |
| | boxsyncs, apart | | 30 | 1,686 | 8 | pass |
| | proxies dead for 8 s | 0 | 14 | 411 | 2 | pass |
| | an early restart, console, errands, lost replies | 0 | 34 | 397 | 1 | pass |
| 3edd8a2c | boxdisks, apart, after the fix | 70943 | 34 | 1,640 | 8 | pass |
| | flaps and full disks | | 44 | 2,343 | 11 | pass |
| | cuts, gray | | 62 | 2,823 | 15 | pass |
| | outages, power, errands | | 41 | 2,240 | 11 | pass |
| | page and module | 70951 | 30 | 811 | 6 | pass |
| a9001a80 | boxes, gateways and replicas mixed, apart | 70956 | 58 | 2,963 | 22 | **P10**: 7 |
| | members off | | 14 | 830 | 3 | pass |
| | changes, two consoles, reminders | | 30 | 725 | 7 | **P18, P19**: 5 |
| | reads | | 37 | 897 | 9 | **P10**: 7 |
| | all gateways at once | | 33 | 1,647 | 10 | **P38**: 6 |
| | runbook, with a reset that loses nothing | 0 | 14 | 814 | 3 | pass |
| | proxies dead for 31 s | 0 | 10 | 204 | 1 | pass |
| d87e7152 | disks, after the fix | 70943 | 58 | 3,027 | 13 | **P17**: 4. Two damaged stamps did no harm |
| | ledger killed and boxes restarted, apart | 0 | 13 | 787 | 6 | pass |
| | boxdisks, inside, errands | 71004 | 26 | 1,307 | 6 | pass |
| | reads, after the fix | 70956 | 37 | 899 | 9 | pass |

Three more calm runs failed on the new checker's own mistakes: it took a voter who vanished for one who was refused, misread a roll's number and price, and named no poll in a revocation. The last also met finding 9.
Three runs on 990a7fb6 (crash, gateways, boxdisks) were stopped unjudged, since their starved drivers were far behind.

## Findings

| | What happened | State |
|--:|---|---|
| 1 | [A full disk stopped a box for good](bugs/full-disk-stops-a-box-for-good.md). 131 ballots got no receipt, and three polls failed. Wiped boxes could not refill from it, so after the checker's last wipes 19 audits lacked ballots | mended |
| 2 | [A damaged stamp stopped a box for good](bugs/damaged-stamp-stops-a-box.md). 58 ballots got no receipt | mended |
| 3 | After an upgrade, 11 revocations that version 2.1 had made were [answered as `Expired`](bugs/registrars-write-answered-twice.md) | mended |
| 4 | Two of five replicas, with Q = 4, came back on disks that were about two minutes old, and took 4 to 5 s to open. Up to 3.4 s of that went on fetching blobs. It cost 91 ballots in line in edition 2, and 3 with tickets in edition 3 | open; like [the slow restart](bugs/slow-restart-loses-voters.md). Not compared with version 2.1 |
| 5 | A gateway that has left the settings refuses open polls' good ballots as `NotAllowed`, which is lasting. The client went on, and all 43 got a right outcome, but a plain HTTP voter would stop | mended in 1c5e23fe: a gateway that is not one of a poll's now answers `Unavailable`. The run was not repeated |
| 6 | Both gateways were asked to stop 0.4 s before a close. Two voters had a ticket and `room`, uploaded 0.6 s after those, and were not counted. The result warned | [open](bugs/stopping-gateways-lose-a-voter-with-room.md) |
| 7 | Boxes that started while the ledger was down opened 2.3 s after its return, and 16 ballots with tickets were lost. One more was lost after all replicas restarted; its voter dawdled for 0.4 s at each `room` | d87e7152 had just removed the boxes' doubling pause. Both faults pass on it; the mixed run was not repeated |
| 8 | After all replicas were cut off for 7 s, two failures were seen 4.4 and 5.8 s late. The host stalled for 0.6 s meanwhile | open; cause not shown |
| 9 | `quorumglass vote` with a standing roll's pass says "there is no poll 1". It takes the roll's number for the poll's, and cannot be told another | [open](bugs/vote-takes-a-roll-for-a-poll.md) |

## What edition 3 set out to show

- **Members may be off.** They were killed 12 s before each of three closes, and 437 receipts were given with every member dead. All three polls completed, one with just t of its 11 members back.
- **Ballots outlive the members, and Q − 1 boxes.** Every run ends with all operators wiped and off, and Q − 1 boxes of each shard wiped and out of use. Those are refilled, and Q − 1 go again. But for finding 1, every full audit passed.
- **Dead proxies give a warning.** All 23 gateways that a seal had to name were named.
- **An early restart gives none.** One clean restart 90 s before a close left no warning. The same restart marked a poll that closed 54 s after it, as it should. That is one poll of each.

The checker catches all 101 lies that are planted in a history of edition 3, of which 33 are new, and all 71 in one of edition 2. It gives the first eight runs above the same verdicts as the checker did before it was changed.

## The promises

| | Edition 2 | Edition 3, [as narrowed](../docs/promise-list.md#narrowed-by-edition-3) |
|---|---|---|
| Broken, and open | P5, P10 | P10 and P17 (4); P38 (6) |
| Broken, and mended | P23, P25 | P4, P7, P9, P16, P30, P35, P36 (1, 2); P18, P19 (5) |
| Held | P1, P2, P4, P6 to P9, P11, P14 to P22, P24, P26 to P33, P35, P36, P38, P39, P43 | P1, P2, P5, P6, P8, P11, P14, P15, P20 to P29, P31 to P33, P39, P43 |
| Held in the part that was checked | P3, P34, P37 (nobody left), P40 (upgrades, no reset), P41 (one lying gateway), P44 | P3, P34, P37 (nobody left), P40 (no upgrade, no reset with loss), P44 |
| Not checked | P12, P13, P42 | P12, P13, P41, P42 |

The fault that is known to break P34 was not played. Nor were wrong clocks, slow links or floods. [The manual](../docs/blackbox.md#what-it-lacks) says what else the checker lacks in edition 3.

## Is any checker looser?

Every change to `internal/lab/check`, `sim`, `trial` and `blackbox` since version 2.1 was read, but for this check's own. **No verdict is looser for editions 1 and 2, and none for edition 3 beyond what it declares.**

- The lab is stricter in edition 3 than it need be. It excuses no lost ballot while boxes are inside the replicas, allows no time for a voter who vanishes, and needs a fault or an overload for every warning.
- The lab's upgrade trial now founds in edition 3, so it no longer rolls a network of edition 2. The outside check's upgrade from 2.1 now does.
- The simulation is pinned to edition 2, where it was. Nothing simulates edition 3 by that model.
- The outside check picks a reminder's time anew at each try, and awaits the edition after the genesis's rather than the latest. Neither touches a verdict.

This check's own changes went to a second reader. Two deserved it most: a box's disk counts as lost until the box says that it is level, though one that never is fails P36; and an upgrade from 2.1 no longer needs a new edition.

## The second reader

Somebody who wrote none of this check's changes read those to the verdicts, the driver and the promise list. They made no run, and did not read the new planted lies or `run.sh`.

**Editions 1 and 2: no verdict is looser.** An upgrade from edition 1 must still reach edition 2. One from edition 2 has no later edition to enter, so the old rule could only fail.
The driver now takes a pass's number from its link, so a wrong number in the first column of a credentials file would go unseen.

**Edition 3: the promise list's eight narrowings are those of the design, but the checker is looser than they allow in two places.** Neither is mended.

1. **A box's repair has no limit during the faults.** Its disk counts as lost until the box itself says that it is level, and P36 asks for that only after the last fault. So a box that took minutes to refill would pass, and with Q − 1 later losses would excuse a failed poll or audit.
   Edition 2 and the lab allow 30 s. The span should end 30 s after the box's return at the latest. The refills after the final wipes are held to 30 s.
2. **A run that changes the settings skips `troubles` for every poll.** So it does not check that a seal names dead proxies, and no gateway without cause. The older checks of P21 and P22 still apply.

As in the lab, a log that gave keepers nothing would pass, since only the most that they may get is checked. The seal's due time is stricter than it need be: it has no allowance for a voter who vanishes or stalls.
