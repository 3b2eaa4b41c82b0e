# The checker's and the simulation's excuses

Each was added after a run had failed. This review is by somebody who wrote none of them.

## Taken out

| The excuse | Now |
|---|---|
| A gateway that had restarted could say `TooLate` of a ballot that had been in its line | Gone. The ballot comes with its ticket, so the gateway knows |
| A lone replica that was cut off could blame its members | [Gone](lone-replica-blames-everybody.md). The reverse case, which [has no fix](lone-replica-outlives-everybody.md), is not excused either |
| A fault on a ballot's first gateway overrode "in line" | [Gone](gateway-lost-its-line.md), but for a gateway that lies: its word binds nobody else |
| `CommitteeUnreachable` passed after any fault on any node, whomever it named | It must name more than n − t, all of them members, and each under a fault of its own between the key and the seal |
| With a gateway that holds for ever, G was set to 4 s, so that the limit on the seal could not fail | Every window is drawn. The history says that the gateway holds, and the seal is then due at the close + G, as [sealing.md](../../docs/sealing.md) says. No replica can tell it from one with a long line |

## Right, and kept

**A replica that is still at its gate.** The checker takes a gate to open the moment that it could. It takes round trips, and while some replicas are down it takes a leader: the newcomer must see an entry
committed without it, or an acknowledgement that it has forgotten could still count. So if another replica fails just then, the ledger rightly has no quorum. The simulation used to log a kill that had never happened.
It now says which replicas were at the gate when a fault came, and only within 1 s of a replica's return, as before, or 2 s of the loss of a leader in that second. The second is new, and is what seed 20233 lacked: the leader died
0.12 s after a wiped replica's return, and another was paused 0.96 s later, before the election was over. The lab logs no such thing, so real runs are judged as they were.

**A draw too near the close.** No key can be made in 17 ms, so `LedgerUnavailable` is right then, and the first rule, which owed dealings in a window of any length, was wrong. Its replacement forgave any
draw in the last second. It did not ask why the draw was late, so a ledger that sat on a request passed. Now the ledger must take the blame; a replica must have been under a fault between the request and the draw; the ledger must have had a quorum for under 5 s of that;
and under a second must be left. [An election in a longer window](election-after-a-late-draw.md) is not excused.

**The amount of a charge comes from the log.** The check that was taken out held a charge to the request's `max_charge`. The lab's requests name none, so it demanded the bare charge for the draw, and was wrong.
The amount follows from the sizes of proofs, which the checker cannot know without the product's code, and promise 5 is about the fee. What it can know it checks: one charge for each poll, no less than the draw's, and balances
that move by just that. The simulation now also demands that each poll costs exactly what was quoted when it was sent.

**A restarted gateway is under its fault until the ledger has a quorum.** It keeps nothing, so it knows no poll and no key before then, and can check no pass.

**A power cut may cut its host's history short, once.** The last lines were never synced. **Ballots may be unavailable** only if more disks were missing at once than they are promised to survive.
