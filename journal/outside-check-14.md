# The fourteenth outside check: version 4

It was made by somebody who wrote none of version 4. **No tally was wrong, nothing that was confirmed was lost, and no result lacked a warning that it owed.**
Of 59 runs, 46 passed and 13 failed. They had 1,801 polls, 83,354 ballots and 478 faults. The checker caught all 134 lies that were planted in `calm`, and the 12 in `union`.

Three or four ran at once on eight cores, with their folders in memory. So real disks' syncs were not met, and the cores were often full for a few seconds.

## What is new

[The list](../docs/promise-list.md#added-by-version-4) now has version 4's promises, as P64 to P75. [Their sources](promise-sources.md) say how each is checked. **P71, P72, P74 and P75 are not, and P70 only in part.**

- `-union` holds elections with a regional contest, proxies across regions, and paper. Each member weighs another power of two, so a total shows just whose votes are in it.
  Ten handovers came in mid-election. In each the proxies had voted in the regional contest under one roster, and the result was read and audited under the next. None happened to vote there during a pause.
- `-rolling` founds with 3.1, and upgrades one node at a time amid other faults. Its clients are of version 4.

## The alarms

| Run | What happened | Cause |
|---|---|---|
| `upgrade` | The ledger stood still for 53 s, six polls failed as `LedgerUnavailable`, and a voter who was owed a receipt had none | **New, and open.** The run leaves one replica of four on version 2. Since ce68f7da the others do not hear such a peer, which cannot say that it was restored, so they wait at the gate until it is upgraded. P45 says that Q suffice, and is now listed as missed. The run is unchanged, and will fail |
| The same, with none late | Three seals were 2.7 s overdue, where 2 are allowed | They closed 1.8 s after the restart. We infer that they waited for edition 3, and then W for the gateways. Nobody who was owed a receipt was lost |
| `handovers`, `handovers-apart` and `meeting`, on A | Pauses of 3.0 to 6.1 s. In `meeting`, 60 ballots with tickets and one that was owed were lost, with warnings, and a poll failed | [Slow restarts](bugs/slow-restart-loses-voters.md): in `meeting` the replicas took 3.9 s. The cores were full for 104 s, since we ran tests and a fourth run beside them. That was our mistake, so each was played once more, on C |
| `handovers`, on C, and `union` with seed 48 | Pauses of 5.0, 2.7 and 2.8 s | A replica was killed in each. In the first, the others [waited for it](bugs/death-in-a-handover.md) until it had started twice |
| `handovers-apart`, on C | Four pauses of 3.1 to 3.5 s, of six | Slow restarts again, each while the cores were full. The first two had a leader within 1.3 s. It was not played alone, or beside 3.1 |
| `slow-open` | One ballot of the last 14 ms was lost, with a warning | [Known](bugs/slow-ticket.md#still-there-in-version-31): its paused gateway gave the ticket 0.4 s after the seal |
| `short-3` | The ledger stood still for 22 s | [Known](bugs/restart-while-another-is-down.md) |
| `union` and `rolling`, on A: P2 and P26 | Rows that no poll listed, and charges of 2 and 3 | The checker's faults. It did not count the union's receipts. And it had met no change of several links, for each of which [the manual](../docs/settings.md#other-writes) names the price. Both are now exact |
| `rolling`, on A: P64 | An election was refused, unpaid, since nine operators "have yet to upgrade". They had | The ledger learns that from each one's first heartbeat in edition 5, which had just begun. Two seconds later it was taken. The changelog now says so. **The run now waits for those heartbeats,** and fails if they take 30 s |
| `rolling-apart`, with 11 rounds | Edition 5 began after the last close | The new run was too short, and now has 14 |

The changes in the last rows are by the one who wrote those runs, and have had no second reader.

## The review

It read the day's changes to the seal, the gateways, the boxes and the store, and [the tests that they changed](changed-tests.md#a-second-reading-of-version-4s-last-changes). It found one bug, which is mended: [a refused pass left a false warning](bugs/refused-pass-left-a-warning.md).
The lab's report now also counts the voters whom it began after their close.

These suspects did not hold. **All were only read,** though the runs pass through most of them.

| Suspect | Why not |
|---|---|
| The memo of signatures passes one that was never checked, or parts the replicas | It keeps only claims that held, under a hash of key, signature and message with their lengths. One rule judges them alone and together |
| Tables that are written in strides lose bytes at a power cut | Each sync and close flushes first, and the manifest still waits. `power`, `syncs` and `boxsyncs` passed |
| Deleting only the newly compacted entries leaves some, or takes live ones | The first deletion after an opening begins at zero, a snapshot replaces the whole log, and none passes the base |
| A given-up voter is not saved, or warns after being counted | Each way in and out of that state raises the revision. The ledger is asked about each who is named. Beyond 16,384 they are only counted, and warn anyway |
| The voter's longer waits overflow, or outlast a close | The doubling stops at two minutes, and the hurry goes by the earliest close |
| A member is proved another poll's leaves | Milestones belong to one poll, and are only appended |
| The lobby's sweep hides a wait from the warning | Its oldest guest's wait is taken with each beat |
| Stuck polls or a lagging shard hold the line for ever | Neither touches the patience after which a poll is called anyway |

The outside check's gateways speak plain HTTP, so it never meets the lobby or a shared connection.

## Runs

The seed was 47, or as `run.sh` fixes it. A is 657571f1 with this check's mend, B is b0a98d45, and C is d7149688, each with the day's `blackbox`. After A, the nodes changed in 98d28dfb, 42ff7f1e, 86d9d2f0 and d7149688. B lacks only the last, and C none.

| Run | Build | Polls | Ballots | Faults | Result |
|---|---|--:|--:|--:|---|
| `union`, the short one that the tests keep | A | 18 | 197 | 2 | **P2 (1), P26 (2)** |
| `rolling` | A | 77 | 2,063 | 32 | **P2 (1), P26 (6), P64 (1)** |
| `handovers-apart` | A | 32 | 1,644 | 9 | **P54 (2)** |
| `handovers` | A | 30 | 1,583 | 5 | **P54 (2), P7 (1)** |
| `meeting` | A | 61 | 3,194 | 18 | **P10 (3), P17 (1), P4 (1), P5 (1)** |
| `club` | A | 48 | 546 | 12 | passed |
| `disks` | A | 54 | 2,605 | 13 | passed |
| `retention` | A | 46 | 2,429 | 10 | passed |
| `outages` | A | 33 | 2,019 | 9 | passed |
| `syncs` | A | 33 | 1,814 | 9 | passed |
| `leave` | A | 18 | 1,093 | 4 | passed |
| `flaps` | A | 46 | 2,423 | 11 | passed |
| `cuts` | A | 62 | 2,983 | 15 | passed |
| `runbook` | A | 14 | 812 | 3 | passed |
| `calm` | A | 6 | 410 | 0 | passed |
| `power` | A | 39 | 2,024 | 12 | passed |
| `rollback-1` | B | 6 | 416 | 1 | passed |
| `rollback-3` | B | 6 | 418 | 1 | passed |
| `gateway-cut` | B | 10 | 1,186 | 2 | passed |
| `gateway-term` | B | 9 | 1,135 | 4 | passed |
| `slow-open` | B | 10 | 1,184 | 2 | **P10 (1)** |
| `manifest` | B | 10 | 305 | 1 | passed |
| `short-3` | B | 6 | 388 | 1 | **P34 (1)** |
| `short-4` | B | 10 | 577 | 2 | passed |
| `short-5` | C | 10 | 577 | 2 | passed |
| `short-7` | C | 10 | 575 | 2 | passed |
| `misread` | C | 22 | 747 | 3 | passed |
| `union-apart` | C | 50 | 1,387 | 13 | passed |
| `union` | C | 30 | 788 | 5 | passed |
| `rolling-apart`, with 11 rounds | C | 46 | 2,312 | 33 | **run (1)** |
| `handovers` | C | 30 | 1,589 | 6 | **P54 (1)** |
| `meeting` | C | 61 | 3,215 | 18 | passed |
| `handovers-apart` | C | 32 | 1,657 | 10 | **P54 (4)** |
| `gateway-mix` | C | 42 | 4,547 | 13 | passed |
| `all-gateways` | C | 25 | 1,469 | 6 | passed |
| `union`, seed 48, closes 19 s apart | C | 30 | 782 | 5 | **P54 (2)** |
| `rolling` | C | 77 | 2,049 | 32 | passed |
| `misuse` | C | 30 | 1,349 | 3 | passed |
| `lying-replica` | C | 22 | 593 | 3 | passed |
| `boxsyncs` | C | 30 | 1,581 | 8 | passed |
| `upgrade` | C | 17 | 603 | 3 | **P17 (1), P25 (13), P33 (2), P4 (14), P45 (1), P5 (16), P7 (1)** |
| `proxies` | C | 38 | 1,071 | 3 | passed |
| `rolling-apart` | C | 58 | 2,849 | 37 | passed |
| `devices` | C | 30 | 773 | 6 | passed |
| `console` | C | 29 | 309 | 6 | passed |
| `liar` | C | 34 | 1,823 | 5 | passed |
| `upgrade` with three replicas, none late, and other faults | C | 30 | 1,541 | 6 | **P4 (3)** |
| `loss` | C | 25 | 1,466 | 6 | passed |
| `members-off` | C | 14 | 677 | 3 | passed |
| `clocks` | C | 50 | 2,713 | 12 | passed |
| `changes` | C | 30 | 832 | 7 | passed |
| `settings` | C | 18 | 882 | 4 | passed |
| `lying-peer` | C | 34 | 558 | 8 | passed |
| `slow-links` | C | 18 | 104 | 0 | passed |
| `reads` | C | 37 | 1,090 | 9 | passed |
| `liar-of-two` | C | 22 | 1,346 | 3 | passed |
| `gateway` | C | 18 | 2,236 | 4 | passed |
| `hung-leader` | C | 18 | 1,097 | 4 | passed |
| `carriers` | C | 50 | 2,719 | 12 | passed |

**Not played,** for want of time: `floods`, `whale`, `starve`, `crash`, `boxes`, `boxdisks`, `carriers-inside`. `floods`, `whale` and `starve` need all the cores, and the thirteenth check played the rest. The other rig that records histories was not run.
