# The twelfth outside check: edition 5

It was made by somebody who wrote none of edition 5, with `blackbox`, the lab, and the load and checker of [the eleventh](outside-check-11.md).
**No tally was wrong, and nothing that was confirmed was lost.** No log forked, and no fee moved twice. It found two bugs, which are mended:

- [No result could be read while two boxes of four were lost](bugs/result-needed-q-boxes.md). That was new in edition 5.
- [A replica's start waited for a compaction](bugs/start-waited-for-a-compaction.md), which lost voters with tickets. That is old.

The runs shared four cores, mostly two at a time, on a machine whose load was 35 to 105. So they say little about time.

## What edition 5 could break

| Promise | How | Checked by |
|---|---|---|
| P2, P7 | A wrong or lost piece gives a wrong key or tally | every run |
| P4, P14 | A poll's home box, or its combiner, fails with its work | `carriers`, `combiners` |
| P5, P33 | Members are named for their shard's fault | `boxes`, `boxdisks`, `carriers` |
| P9, P16, P30 | Proofs are lost with Q − 1 boxes, or at a handover | the end of every run |
| P6, P26 | A piece that two boxes carry is paid twice | every run |
| P10, P17, P22, P51, P53 | The new rules for crowds and seals lose voters, or do not warn | every run, but none had a crowd |
| P25, P62 | A sound request is refused, since its shard is thought to be out | every run |
| P60 | A locked poll's lasting work is lost | `club` |

[The list](../docs/promise-list.md#narrowed-by-edition-5) did not say what edition 5 narrows, and now does. `blackbox` follows two of those rules, [as recorded](changed-tests.md#the-twelfth-outside-check).
The other checker was ported likewise, after its first run: the key window needs Q boxes, a replaced pass changes no vote, and a seal may count voters whom the cap kept out.

## `blackbox`

`carriers` is new. It kills, pauses, wipes or cuts off a poll's home box just after its draw or its total. At first 4 of 8 such strikes came before the key or the result. They now come sooner, and 17 of 18 did.

| Run | Build | Seed | Polls, ballots, faults | |
|---|---|--:|---|---|
| `boxes`, 2 of 3, apart | 7ceb8330 | 1201 | 50, 2,495, 12 | pass |
| `carriers`, 2 of 3, apart | 7ceb8330 | 1202 | 50, 2,494, 12 | pass |
| `handovers` | 7ceb8330 | 7302 | 30, 1,473, 4 | **Fails.** None of 19 results could be read. Pauses of 4.6 and 4.8 s, with three runs on the cores |
| `carriers`, 3 of 4, inside | 7ceb8330 | 1203 | | **Not finished.** It was stopped in its last readings, which that bug made outlast its limit |
| The same, with the fix | 94cd4823 | 1203 | 50, 1,686, 11 | pass |
| `handovers`, with the fix | 94cd4823 | 7302 | 30, 1,473, 5 | **Fails,** by one pause of 3.3 s, on full cores and with a replica killed. That is a known miss of P54 |
| `boxdisks`, 3 of 4, apart | 94cd4823 | 1204 | 33, 1,066, 8 | **Failed** as first judged: a request got `NetworkFull` while all four disks were full. That is by design, and the record passes now |
| Lost keepers, on one core | 94cd4823 | 0 | 13, 683, 2 | **Fails,** with 26 violations: see below |
| The same, taking stacks of slow starts | 94cd4823 | 0 | 14, 804, 3 | **Fails,** by pauses of 3.2 to 4.1 s on a full core. No owed voter was lost |
| `carriers` with the leader's faults, 3 of 4, apart, 5 ms links | 60484a36 | 1205 | 50, 1,008, 19 | pass |
| `club` | 60484a36 | 1206 | 48, 485, 12 | pass |
| `calm`, after a reset with loss | Both fixes | 0 | 6, 414, 0 | pass, and all 132 planted lies were caught |

## The other checker

It gained a lane that strikes a poll's home box at its draw or its total, and at times the leader too.

| Run | Build | Polls, ballots, faults | Alarms |
|---|---|---|---|
| 2 of 3, apart; home boxes and operators | 7ceb8330 | 73, 1,813, 75 | **Many, all of time.** One owed ballot was lost, one poll failed with t members live, and one live member was named, beside four who were off. Seals were late, and sound gateways named |
| 2 of 3, inside; the same faults | 7ceb8330 | 50, 1,145, 69 | none |
| 3 of 4, apart; home boxes, other boxes and replicas | 94cd4823 | 57, 966, 52 | One sound gateway was named as a replica flapped at the close: a known miss of P51. Two ballots seemed late |

The first shared its cores with two other runs and a compiler. Its own sleeper stood still 12 times, for up to 2.8 s, and those stalls meet the loss, the failure and the naming. So it is probably the host's. It was not played again.

The two ballots that seemed late were of `vote`, begun 0.4 s before the close. The harness dates those by their saved file, which was 0.02 and 0.6 s late, but the command sends its stub while it saves. The record cannot show when the stub went.

## The lab

| Workload, unchanged | Build | |
|---|---|---|
| `combiners` | 60484a36 | pass: 19 faults, and the worst tally took 0.56 s |
| `disks` | 60484a36 | **Fails.** No receipt or key came for 25 s, and six requests got `NetworkFull`. Nobody was lost. That began before the fault of that minute, when the machine's disk had under a tenth free, at which every box refuses |
| `disks` again, with room on the disk and a probe of its syncs | Both fixes | pass: 60 polls and 6,996 ballots. No sync took 0.2 s |

## The lost ticket holders

The eleventh check's record is gone, and its run lost nobody in two more plays. So its fault was played alone on one core: `-seed 0 -replicas 4 -signers 3 -operators 14 -rounds 3 -period 40s -errands -windows 16s -faults lose-follower,lose-leader -lead 400ms -hold 2500ms`.
That lost 63 owed ballots, in five polls with 16 s to decrypt. Every seal warned. Four polls failed as `LedgerUnavailable`, and named nobody.

With one keeper of four gone, each of the other three restarts to bar it, and each restart is an outage. Together those outlast the 8 s until the last moment. From the logs, in seconds:

| | Stopping | Reading the folder | The whole outage |
|---|---|---|---|
| At the first loss | 1.3, 1.3, 1.7 | **4.6**, 0.5, **7.7** | 7.4, 4.1, 11.8 |
| At the second | 1.4, 1.4, 1.9 | 2.0, 1.2, 1.2 | 5.6, 4.6, 5.0 |
| In the next run, which lost nobody | about 1.2 | 0.5, 0.5, 0.5 | about 2.4 |

The checker counts a replica as serving 2 s after its start, so it calls these ballots owed. The core was not full during the read of 4.6 s, which led to [the compaction](bugs/start-waited-for-a-compaction.md).
The second loss had a full core, and is [the slow restart](bugs/slow-restart-loses-voters.md) that is known. That stays open. That the eleventh check's loss had these causes is likely, and not shown.

Two things were seen there, and left:

- A replica that is asked to stop leaves the quorum at once, and exits over a second later. That is half of each such outage on a sound machine.
- A request got a final `NetworkFull` 1.4 to 3.5 s after its shard was back, on a full core. It was not charged. The checker still calls that a violation.

## Not checked

Secrecy, liars, crowds, floods, clocks, the upgrade from 3.1, the retention, boxes' hung or failing syncs, the console and the pages. Neither bug's fix was timed on processes.
