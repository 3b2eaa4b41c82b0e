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
