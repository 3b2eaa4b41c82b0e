# A timeout needs a witness

## The problem

Editions 1 and 2 name the members of a poll that times out, unless the ledger has noticed a fault of its own. It misses [a lag in a short window](bugs/lag-blames-a-short-window.md) and [a small jam](bugs/jam-blames-members.md).
Replicas that reach each other and nobody else notice nothing, and count a miss for every member. Yet [P33](../docs/promise-list.md) wants a timeout to name exactly those who did not answer, and no `LedgerUnavailable` without a fault.

## Options

These were weighed on paper. Only the last was built.

| Name a member only if | Verdict |
|---|---|
| It is marked away, or has reported its key lost | Marking takes 30 s, so the dead of a shorter window go unnamed. One that sends heartbeats and never works is never set aside. Replicas that are cut off mark everybody away |
| k replicas attest that they were serving | A new command, and still the ledger's opinion of itself |
| A fellow member answered | A wholly dead committee is never named |
| A fellow member answered, or a gateway's beat has read the call | The first draft. With dead gateways, or a window between two beats, a sound ledger is called unavailable, against P33 |
| **That, or no gateway was in touch in the second half; in that case with no miss** | Chosen. Beats already say how much of the cosigned log was read, so it needs no new format, state or timer |

## What is left

A witness shows that somebody could answer, and not that each member could. A live member is still named if another got through a jam that it did not, if it alone waited on a replica that had stopped,
if the call was read only just before the deadline, or if nobody reached the ledger. The log is then the same as if it had been dead, so to name nobody there means giving up P33's "exactly".

`go test ./internal/protocol/rules -run NeedsAWitness` has the cases. They were not staged on real processes.
