# The reset

## The problem

A replica never leaves its floor, and the gate never opens on a majority of blank disks. Both are right, and both can leave a network stuck beside a sound
copy. Version 1's remedy was a new network.

## What we chose

Three offline commands, and **no new message between replicas**. A replica that could tell its peers "start from me" would be a liar's best tool, so each keeper
does it to their own folders. The others' databases are replaced by empty ones that *owe* the copy's log, as [a damaged one does](damaged-disks.md), and the ordinary
gate does the rest. If the source then fails to appear, they count as blank and wait; they do not found an empty ledger.

A floor may lie in entries that the copy has stored and not applied, since applying is not synced. So the plan applies the rest of the log to a transaction that it throws away.

Every floor is moved to the largest that is on the copy. Deleting the stray ones would do, but then a lying source could serve less than it showed.

## Where it differs from the design

The design takes, at each fork, the side with more floors. That keeps all that was confirmed while absent + 2 × liars < 2Q - n (a prototype's model). But finding where two
logs part takes a search between two keepers' machines, which are stopped.

So a plan proves only which floors are on *one* copy, and keepers take the plan with the most. The two rules agree when there is one fork. With several they may not: at 4 of 5,
a liar can scatter three signers of a checkpoint over three branches, and side with a fourth replica against it.

What a plan *says* is sound all the same. Whatever is confirmed and not on the copy was signed only by those off it, the unknown and the liars, so it prints how many
liars there is room for. In that example it prints 0, and there was one. When there is no room, `apply` refuses without `--accept-loss`.

## Tried

With real processes and the real command, under transfers: one copy of three, with every confirmed transfer kept; a copy that lagged, where the loss is named and must be
accepted; and 4 of 5 with one stray floor and one absentee, who later returns. Also a lone replica whose write-ahead log was cut short.

# Version 3: vouching, and losses as eras

## The problem

The reset above moved every floor, and went on under the same keys. Six files of notes and two topics between replicas guarded against old reports, and told operators and clients of a loss on one replica's word.
Still a lost poll's passes turned 5–0 into 2–3 with a clean audit. And in a model, one liar hid a loss at both defaults: it reports a low floor, the honest floors off the copy are then too few to count, and `apply` moves them.

## Options

| Option | What came of it |
|---|---|
| More notes | each closed one case; [a checkpoint of the lost log](bugs/checkpoint-of-a-lost-log.md) could not be told from a fork by any |
| Every reset is an era, on a *base* that the replicas sign, and a begun base must be finished | in the model one liar's base hid a loss at both defaults, and split plans stuck with no liar |
| **No floor moves without an era, and an era takes Q keeper keys** | chosen. [eras.md](eras.md) has its format |

Without loss, a plan's count of floors is only advice. Each replica checks its own, and the gate counts those that vouch, as it already counted disks. So the notes went: 300 lines.

The price is that some resets become losses: from a restored source, or with under Q floors on the copy. The design asked only that half vouch. But the rest keep their floors, so with fewer than Q nothing could be signed. Keepers would then delete floors, which is the hidden loss again. So one liar that leads a replica astray can force a loss at 3 of 4. Keepers who know the liar may still delete that floor, as a restore, and the runbook says what they then trust.

Vouching covers only what was cosigned, so a write is now answered only then. With one client and 3 of 4 in one process, on three cores of a busy machine, the median of 300 transfers
went from 8.0, 4.6 and 5.7 ms to 11.3, 10.4 and 11.6, in alternate runs. The 99th percentile went from 20, 13 and 20 ms to 196, 14 and 21. Ballots do not go that way.

## Choices in the replica

| Choice | Instead of | Why |
|---|---|---|
| A process lives in one era, and starts itself again for the next | changing the roster under a running node | no part of the node can see two rosters. It is the path of a damaged database. It restarts the box inside too |
| The floor is staged under the era's name | a new format of the floor | writing the record is then the one step that changes both |
| A snapshot's era is found by trying the known ones | a new header | snapshots of version 2 stay as they are |
| A bar means a key | a bar that ends with its era | that would let a stolen replica back in at the next charter |
| A reset's term is the time | the source's term and 2²⁰ | two losses from one copy had one term. Now the term shows a database that is newer than the plan, with no note |

## Wrong guesses

- That eras would cure [the refused payment](bugs/reset-from-a-deposed-leader.md). It is in the copy, so the new era made it all the same. The copy has to be cut.
- That every era has a record. A charter can be logged and never cosigned, and a further loss then follows an era that no follower could learn of. The later checkpoint now proves it.

## Tried

`loss_test.go` and `roster_test.go` in `internal/node/ledger`, and `lab/recordings` for copies that versions 2.0 and 2.1 left. No simulation or model has losses under random faults.
