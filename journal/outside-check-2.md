# The second outside check of the fixes

Made with [the outside check](../docs/blackbox.md), by somebody who wrote none of the product, on six cores of a shared virtual machine of 32, whose load was from 60 to 330. It asks for eight quiet ones.

## Where the checker was too loose

It was compared, line by line, with the one that judged version 2.0, and its excuses with the README's known issues. It now catches 54 planted lies, where it had 43.

| It allowed | Now |
|---|---|
| `InvalidJob` from 10 s before the close, in any edition, and `TooLate` after it | only by the edition that the genesis and the log show. A poll that is made later than that is a violation too. No request is ever `TooLate` |
| that, or `Expired`, however long the write had had | only if a replica or a gateway was under a fault, or the write had under a second; and never after 6 s of quorum |
| `Expired`, and later another refusal | the first answer, and then only `Expired` |
| any failure of `transfer` with a clock four minutes off | only one that blames the clock |
| a seal at any time, if a gateway was under a fault | 4 s, as promised, and the usual 2 s to be seen. This found 3 below |
| any audit that was "unavailable", if t < 6 or four disks were lost | only for lack of ballots, and only after a lost disk |
| ballots lost in line to an outage that ended up to 5 s before the close + G | up to 2 s, which is what a restart is promised to take. This found 4 below |

Three differences from the old checker stay. A voter who is told `Unavailable` sends again for 90 s, and a command that exits with 4 is run three times: the documents ask that of them.
A voter whose first gateway lies is owed a receipt from 3 s before the close, like one whose gateway is under a fault. And writes to nodes of version 2.0, during an upgrade, do not expire on their way.

## What is new, and what shows that it works

| Part | On version 2.0 (0762436), or with a planted lie |
|---|---|
| a lying replica, with its key | false balances and receipts that were "not found", a poll paid for twice, the liar's page on a gateway's site, audits that fail |
| reads that fail or give a flipped bit | dealings and anchors were lost for good, and with them three polls' results and audits |
| the console and mail, with kills, lost replies and backups | three voters had two good passes, and one had none |
| the page, in Chromium, on a slow link | a ballot that was sent 38 s early never arrived |
| a result over a slow link | none in two minutes; it now takes 39 s |
| the module, in Node | nothing in 2.0. A copy that was made to change its voter's pick was caught by the tally |

## Every run

| Build | Seed | What | Result |
|---|--:|---|---|
| 2378546 | 268133 | the whole script as it was: 30 runs, 786 polls, 39,339 ballots, 158 faults. Trials of the new parts shared its cores | P10 in `gateway`; P7, P17 and P4 in `leave`; P5 in `settings`; P19 in `liar-of-two`; P34 in `short-3` |
| | | the same record, judged by the stricter checker | also P4 in `gateway-mix`, and P10 in `power` and `settings` |
| 2378546 | 0, 1 | the console; the page and the module, without and with a liar; bad reads; slow links | passed |
| 2378546 | 1 | a lying replica | P7, P16, P30, P43: see 1 |
| 2378546, 8bd4026 | 0 | a gateway that keeps restarting | P4, both times (3) |
| 7d08f2e | 51877 | the script's six new or changed runs | `lying-replica` failed (1). `console` failed by two mistakes of the checker's: it shared one clock, and did not run `poll invite` again after a hang-up |
| a545c66 | 7311 | bad reads, crashes and power cuts, with the console | failed by two more: it mailed before a poll had its key, and hung up twice at one message, which is then put off for minutes, as documented |
| a545c66 | 7312 | a lying replica of seven, with the console and the module | passed |
| 117beb4 | 8421 | bad reads and bad disks, with the console | passed |
| 117beb4 | 8422 | the console and `poll issue`, with one of two gateways lying | no voter could be added, since that takes the word of two. It is a documented cost, and nothing was lost. Failed as P43 |
| 8bd4026 | 9101, 9102, 0 | a lying replica of five, and of three; power cuts of ledger and committee | passed |
| b840284 | 9533, 9534 | 29 faults, most at gateways; 30 of all kinds | passed; P5 (4) |
| e00288f | 9641 | 21 faults, most at gateways, with the page, the module and the console | passed |
| e00288f, d36feeb | 9642 | a lying replica and a lying gateway, while members leave; the same with no liar | P37 (5); passed |
| d36feeb | 9701 | bad reads, power cuts and failing syncs | P30 (2) |
| 44ea669 | 0 | flipped reads at three members; twice at a committee; twice more with a trial fix | P30 in 1, 4 and 3 polls of 22 (2); passed |
| efe1616 | 183487 | **the whole script**: 36 runs, 954 polls, 41,678 ballots, 185 faults | 32 runs passed. P30 in `misread` (2, before its fix); P10 in `settings` (4); P5 in `cuts` (6); P34 in `short-3` (7) |
| 141b804 | 0 | `misread`, twice; a gateway that keeps restarting | passed, with no key lost; P4 (3) |
| 141b804 | 9642 | a lying replica and a lying gateway, while members leave | passed |

## What was found

1. **Mended in 39c4fe0. P7, P16, P30, P43: one lying follower made honest gateways look like liars.** They passed its answers on unchecked, and a client that got one from each gave up. Six later runs with such a liar showed none of it.
2. **Mended in 68ad1de. P9, P30: a read that gave a flipped bit destroyed a sound piece.** A prune copied records unchecked, so three lost disks could then lose a ballot. One such read also had a member declare its key lost.
3. **Stands, in part. P4: a gateway that keeps restarting across a close holds the seal** for as long as that lasts. It was 9 polls of 10, and after a fix is 3, all at one close, sealed 7.3 s after it. No ballot was lost. The cause of the rest was not found.
   `-seed 0 -gateways 3 -rounds 2 -load 30 -windows 16s -faults flap-gateway -lead 1500ms -hold 8s`
4. **Stands. P5, P7, P10, P17: replicas that restart can take over 2 s to serve,** and ballots in line are lost if that reaches the close + G. It took 3 to 4 s on crowded cores, 5 s with two old disks, and 8 s while the machine's syncs took up to 0.46 s.
   A start makes some 26 syncs, one after another. That lost 11, 2, 62 and 1 ballots, and one poll. Each voter was told. In the case of 62, members also took up to 2.2 s to find the ledger, which b92e0a0 is meant to mend.
5. **Mended in 56ed5b4. P37: one lying replica slowed a hand-over by minutes.** Its false refusals put each repair off for twice as long. The same run passed afterwards, once.
6. **Stands. P5: a leader that its peers cannot dial stops the ledger for 3 s.** A poll with too few ballots was seen to fail 2.9 s after its close. That is late by this checker, which counts from the record's time, but not by [the manual](../docs/promises.md#4-complete-or-fail-on-time), which counts from when the seal was due.
7. **Stands. P34: three replicas stop if one restarts while another is down.** A [known issue](../docs/known-issues.md).

At 141b804 the README's known issues had none of 3, 4 and 6. Two that the first whole run showed, the paused gateway's "in line" (P10) and the liar's reason (P19), did not show in the second.

Excused in the second whole run: 551 ballots in line during an outage that outlasted the seal; 6 that were in line by plain HTTP at one gateway that failed; and 6 audits that lacked ballots after six disks had been wiped within 9 s.

## The promises

By the second whole run, and the runs after it. The whole script has not been run on any later build.

| | |
|---|---|
| Broken | P4 (only the seal's delay), P5, P10, P34. On a machine with slow syncs also P7 and P17, by a cause that stands |
| Broken in the whole run, and held in two runs after the fix | P9, P30 |
| Held | P1, P2, P6, P8, P11, P12, P14 to P16, P18 to P29, P31 to P33, P35 to P40 |
| Held in the part that is checked | P3 (no attack), P13 (44 polls, not 300), P41 (one replica that lies to its callers; a gateway without its key), P42 (one stranger), P43 (one console at a time; no reminders), P44 |
| Not checked | a replica that lies to its peers, a lying committee, and a lying gateway that uses its key (P3, P41) |
