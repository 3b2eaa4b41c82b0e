# The eighth outside check

The first of version 3 alone, and the first of its upgrade and of a reset with loss. It was made with [the outside check](../docs/blackbox.md) by somebody who had written none of the product. They changed the checker, and then mended two of the bugs that it found.

**No run gave a wrong tally, lost a ballot that had a receipt, failed an audit or moved money wrongly.** Promises of time were broken, and cost voters and polls.

The runs had four cores, or six that other work often filled. "Starved" marks those in which it did. Three of them were played again with more room, to tell the machine's lateness from the product's, and both results are given.

## Runs

| Commit | Run | Seed | Polls | Ballots | Faults | Verdict, and [finding](#findings) |
|---|---|--:|--:|--:|--:|---|
| c164cbfe | crash, 3 of 4 | 80811 | 54 | 1,881 | 13 | pass |
| | gateways, and second faults | 80812 | 49 | 2,495 | 15 | **P22**: 1. **P25**: 9 |
| | all gateways at once | 80813 | 25 | 1,286 | 6 | pass |
| 23663223 | upgrade from 2.1, with console and errands | 80822 | 26 | 757 | 3 | **P18, P19**: 2, 3 |
| 2f1fda4d | calm, errands | 0 | 6 | 253 | 0 | pass |
| | changes of settings, two consoles, reminders | 80831 | 30 | 742 | 7 | pass, once the checker rounded keepers' pay rightly |
| | a reset without loss, a bar, a replacement | 0 | 14 | 487 | 3 | pass |
| | disks, 4 of 5 | 80832 | 56 | 2,028 | 14 | **P5**: 6 |
| | upgrade | 80841 | 13 | 171 | 1 | **P18, P19**: 2 |
| 05f242b1, and the fix of 2 | the same upgrade | 80841 | 14 | 227 | 1 | pass |
| | dead proxies, and an early restart; starved | 0 | 38 | 1,047 | 3 | pass, but a third of its ballots were sent late |
| | one gateway, away for 1.5 s; starved | 80866 | 22 | 746 | 5 | **P10**: 8 |
| | every operator off, rolled back, or wiped | 80867 | 14 | 477 | 3 | pass |
| | boxes, two shards apart | 80864 | 50 | 1,461 | 12 | pass |
| | boxes' disks, apart | 80862 | 34 | 1,067 | 8 | pass |
| | a replica lies to its callers | 80868 | 22 | 584 | 3 | pass |
| | a replica lies to its peers; starved | 80869 | 31 | 278 | 3 | **P4, P5, P7, P33**: 9 |
| | outages and power cuts; starved | 80863 | 40 | 1,409 | 10 | **P4, P5, P10**: 6 |
| | cuts and stutters, 3 of 4; starved | 80865 | 58 | 1,717 | 14 | **P4**: 7 |
| 6d25551f | a loss, and then calm | 0 | 6 | 251 | 0 | pass |
| 4bac3ee4 | one gateway, with more room | 80866 | 22 | 763 | 5 | pass |
| | upgrade, with console, errands, page and module | 80822 | 26 | 771 | 3 | pass |
| | a loss, and then faults in the new era | 80871 | 26 | 990 | 5 | pass |
| | a gateway lies with its key, to the page and module too | 80872 | 22 | 607 | 2 | pass |
| | operators leave | 0 | 18 | 434 | 4 | pass |
| 763e935d | gateways, with the fix of 1 that was later undone | 80812 | 50 | 2,526 | 15 | pass |
| | outages and power cuts, with more room | 80863 | 42 | 1,421 | 11 | **P4, P5, P7, P10**: 6 |
| | a replica lies to its peers, with more room | 80869 | 34 | 564 | 8 | pass |
| | four short blackouts, on ten cores | 80881 | 15 | 584 | 4 | pass |
| | five leaders whose connections keep breaking | 80891 | 22 | 649 | 5 | pass |
| 35e2ff2b | upgrade | 80895 | 14 | 358 | 1 | pass |
| | a loss, and a dead leader | 80896 | 6 | 231 | 1 | pass |

The first three used the checker as it was. One more upgrade was so starved that all its polls ended under version 2.1, 13 of them by a timeout, so it does not count.

Three runs failed only on the new checker's own mistakes. It took the roster's line of a checkpoint for an era's, and checked refusals against the network's id after a loss. It missed one poll's number,
and wanted no poll cut short that a liar had held. It guessed too low a ceiling for keepers' pay, twice: room is sold by the MiB, and at a ballot's largest size. The third run also met finding 5.

## Findings

| | What happened | State |
|--:|---|---|
| 1 | A gateway was dead for 1.7 s after a poll had its key, 10 s before the close, and the result had no warning. The rules excused any gateway in a poll's first 3 s. Nobody was lost | kept, and [recorded](../docs/promise-list.md#narrowed-by-edition-3). A fix (ca3345ff) named a sound gateway in the simulation, and was undone |
| 2 | After the upgrade, [counted ballots were refused as `Gone`](bugs/counted-ballot-refused-after-the-upgrade.md) | mended |
| 3 | `vote`, run again on a ballot that version 2.1 had saved, cast it and saved its receipt, but exited as `AlreadyVoted` | kept, and [recorded](../docs/promise-list.md#narrowed-by-edition-3) |
| 4 | [`doctor` failed a sound network of version 2.1](bugs/doctor-faults-boxes-before-the-upgrade.md), at the runbook's first step | mended |
| 5 | After a loss, `receipt check` said that a lost ballot "was counted". It is offline, and the runbook did not tell keepers to publish the genesis anew | the runbook does now. With an old file it still says so, which is recorded |
| 6 | Replicas were slow to return. Two wiped ones of five took 3.4 s. After a power cut five took 2.5 s, and 7 ballots with tickets were lost; the starved run lost 13. After a blackout they took 7.6 s, and a poll that was owed a result failed | open, as [the slow restart](bugs/slow-restart-loses-voters.md) |
| 7 | A leader whose connections kept breaking was elected twice more. Two voters whose passes had been revoked were awaited until that ended, so two seals were 3.0 and 3.9 s overdue. One was cut short, with a needless warning. Nobody was lost | open, **with no test**. In 14 tries on simulated time, with no revoked voter, no receipt took over 0.4 s. Nor did five more such faults on real processes, with more room, bring it back |
| 8 | With the only gateway away for 1.5 s, 4 voters with tickets were lost, and the results warned. With more room none was | the 1.5 s has no slack for a crowded machine |
| 9 | With no replica under a fault, four polls missed their key windows, and two blamed live members. In another run a request took 2.7 s, while the host stalled for 0.7 s. Neither came again with more room | taken for the machine's, as in [an overload](bugs/overload-fails-polls.md) |

**Whose lateness is finding 6?** Both. In the power cut the processors were not full until the replicas had opened, and reading a folder took about 1 s.
In the blackout they were full for 8 s, and one replica took 5.4 s to read a small, old folder, where the others took 1.2 s. Why was not found. On ten cores no start took over 1.0 s to read its folder.

## By the manual

A 3-of-4 network of version 2.1 was killed while 40 voters were casting, and upgraded. One replica and one operator stayed on 2.1, and another operator stayed off.

- The old replica stopped at the edition's entry, and said to install a later build. Upgraded 16 s late, it was ready in under a second.
- All 40 voters got receipts. One more opened the link that version 2.1 had written, in Chromium, and was counted. The result was 40 to 1, and passed the audit with an old receipt.
- Every replica then lost its data, but for one copy from before the upgrade. After the reset with loss the poll had failed as `LedgerReset`. Its links were refused, the audit called the old receipt lost, and a new poll completed.
- The operator of 2.1 stopped at the loss, saying that the ledger contradicted its log. Upgraded, it worked.

Earlier faults were played again:

| Case | Before | Now |
|---|---|---|
| One voter of ten has their link replaced 13 times, the last from a stale register | the roll ran out after one | only the last link counts |
| A loss takes a poll, ballots, a replacement and a payment | lost links counted, keys stayed, watches skipped, and a refused payment was made | none of those. 99 lost ballots were told `NotCounted`, and 44 secrets were erased |
| Both proxies are dead, and 90 voters cannot vote | no warning | the result names both |
| A gateway restarts 80 s before the close | a false warning | none |
| Both gateways are replaced in mid-poll | 25 of 40 could not vote | all are counted |
| A gateway holds 30 ballots in the last second, and passes none on | lost, with no warning | all are counted |
| The ledger is paused until after the close + G | voters are lost, with a warning | the same: 40 were |
| Operators are rolled back | audits lacked ballots | every run audits in full with all operators wiped |

## The promises

| | [As narrowed](../docs/promise-list.md#narrowed-by-edition-3) |
|---|---|
| Broken, and open | P4 (6, 7), P5 (6), P10 (6, 8), and of P7 only that the ledger serves within 6 s (6) |
| Broken only on a starved machine | P25, by a request that was late; P33 (9) |
| Broken, and mended | P18, P19, P45 (2) |
| Broken, and then narrowed | P22, P51 (1); P43, P45 (3); P7, P48 (5) |
| Held | P1, P2, P6, P8, P9, P11, P14 to P17, P20, P21, P23, P24, P26 to P32, P35 to P40, P46, P49, P50, P52 |
| Held in the part that was checked | P3; P34 (the fault that is known to break it was not played); P41 (one lying gateway or replica); P44; P47 (one loss, and no handover) |
| Not exercised | P12, P13, P42, P53 |

Wrong clocks, slow links, floods, failing reads and syncs, lost keys and the menu `flaps` were not played.

## Is the checker looser?

**Stricter.** A box's lost disk excuses at most 30 s after its return. Seals' warnings are judged while the settings change. Keepers must be paid for each poll's room. A pause must be at most two minutes, and a late stub gets no room.
It catches all 123 lies that are planted in a history with a loss, 21 of them about eras, and all 9 in one of an upgrade.

**Looser, in four ways.** Only the first two have had a second reader.

1. A voter whose ballot version 2 saved runs `vote` once more, with no answers (finding 3).
2. A gateway that restarts in a poll's first 3 s needs no warning (finding 1).
3. A poll that a gateway holds with false beats may be cut short, and that gateway may have another named as out of reach. SECURITY.md allows both.
4. Polls that end under version 2 are judged by today's rules, and meet no fault. The older build no longer reads results after the upgrade.

The liar's forgeries are well formed: in its last run the ledger accepted 136 of its beats, and judged 37 replayed bundles `AlreadyVoted`. A run fails if it does neither. It took none of 135 bundles with false rows.
