# A review of the ballot's path and the seal, as built

The reviewer wrote none of edition 3. They read the rules, the gateway, the box, the replica's new calls, the follower and the Go voter, looking most at the seams.
**They found no wrong total, false receipt, late ballot or divergence.** They found three ways for one party to harm others' polls, and one loss with no warning. All four are mended, but for a corner of the last.

## What broke

| Who | Could | The seam |
|---|---|---|
| Any organiser | [stop all voting on a quiet shard](bugs/full-quota-stops-every-poll.md) | boxes free a quota only at a leaf, and a gateway with a full quota makes none |
| Any organiser | [shut other polls' voters out of a gateway](bugs/stubs-fill-a-gateway.md), with no ticket and so no warning | even shares are taken one after another, and a silent voter was kept for 90 s |
| One replica | [end a gateway's run](bugs/false-leader-ends-a-run.md), so that seals do not await its voters | beats with news went only to the leader, and a gateway that is out of touch calls every beat news |
| The keepers, unawares | [lose a gateway's voters with no warning](bugs/removed-gateway-leaves-no-mark.md) | the seal looked only at the present settings |

The bubble's `Kill` also took 30 s for a gateway that had ballots. So no test could restart such a gateway by a close.

## What was run

**Random histories of the rules:** `go test ./internal/protocol/rules -run RandomHistories -seeds 150`. All pass.
Each has 300 steps: bundles across polls, replays, stale and skewed beats, outages, moves, rolls, changed votes and changes of gateways. A third begin in edition 2.
After every entry a restored replica and a lazy one must agree with one that never stopped. Each seal must name every gateway that had not cleared it. No history has groups.
The usual ten seeds catch a rule that ignores a beat's time, but not one that ignores a missed move.

**Random faults at a close:** `go test ./internal/node/gateway/casting -run RandomFaults -closes 240`. Real nodes and 16 real voters run on simulated time, 20 ms apart.
Two faults strike in the last 3 s, for up to 64 s: a kill, a cut or a wipe, of one node, of a quorum, or of all.
In all 240 the poll completed with just the ballots that had receipts, no late voter was counted, and no refusal was false.

**Seeds 54, 108 and 148 fail,** and are left so. The test demands that every voter with a ticket is counted. In these both gateways were out for over W while the ledger ran,
and 1, 10 and 1 voters were lost. Each seal warned. That is the design's limit. In seed 108 the gateways were back 0.18 s before the seal, and voters repeat only each second.

A running gateway also took a ballot for a shard that was added while a poll was open. That was tried by hand, and no test keeps it.

Wrong guesses: seed 12 looked like a slow start of the gateway, and was the bubble's `Kill`. Most random histories at first failed because a refused beat can seal a poll, which it does only as a tick would.

## What held, by reading

- **Checks ahead of their turn.** A box's key never changes, a shard never leaves, and a total is bound to its seal. So what passes early passes later.
- **What is not saved.** `nextForgetMs` and `nextDormantMs` are only lower bounds, so a restart does the same at the same entry.
- **Editions 1 and 2.** A script compared the schemas: every field that is new to an old message is numbered from 100. The two new kinds of question are still refused in version 2.
- **Deletion.** The ledger takes a `Held` only before its expiry, and a box deletes only after a leaf that is later. A rebuilt index deletes no such ballot until it is marked.
- **One ballot spoiling a bundle.** No sound ballot has a row that the ledger calls malformed. The gateway can prove each lasting verdict, so no ballot stays in hand for ever.
- **A false `OverWeight` for a poll's last voter.** The turnout is read before the rows, at the same replica.

## The authors' doubts

| Doubt | Finding |
|---|---|
| `total-kept` has no expiry | Left. Boxes offer a total to every replica until it is logged, and each offer stores the blob again. The leader would also need the boxes to stop |
| A revocation on a standing roll proves little | The Go voter takes it as proof only with the seal. The gateway looks for a row first, and needs Q replicas |
| `wary` latecomers are not counted as given up | Harmless. The gateway that gave the ticket awaits them, has given them up, or is absent |
| A box deletes only by leaves' times | It never deletes too soon. It caused the first fault above |
| Beats with no news are acknowledged before they are logged | Harmless. A lost beat can only delay a seal, or end a run, and that is warned of |

## Left open

- A voter who is refused before they have a ticket leaves no mark in the seal.
- Ballots that boxes refuse keep their part of the gateway's window for W. So while a quota is full, other polls' ballots may wait as long. It was not measured.
- A bundle's first try goes to whoever was last said to lead. A false leader can so add a second to each receipt.

## Not checked

Real processes and disks, wrong clocks, and load. Polls' own gateways, changed votes and moves under faults, but for the rules.
No old log was replayed against version 2.1. The members' side, with hidden moves and a second total; the pages' casting; the time to refuse a hostile request.
