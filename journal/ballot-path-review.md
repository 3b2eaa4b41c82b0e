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

**Seeds 54, 108 and 148 failed,** and were left to [the second review](#when-every-gateway-is-out). The test demanded that every voter with a ticket is counted. In these both gateways were out for over W while the ledger ran,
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

## A second review

Another reviewer, who also wrote none of it, ran what the first had not. **They found [a change of vote that was lost with no warning](bugs/change-lost-in-an-outage.md),** and [a mutex that hung a test](bugs/members-mutex-stops-simulated-time.md). Both are mended.

### Editions 1 and 2

A throwaway program, built in 9bda0fe7 and in this tree, read the same encoded entries: the rules' scenarios and random histories, each in both editions.
Mutants were mixed in, with any field of today's schema set, unknown enum values, long lists and texts, and the new settings.
Of 432,601 entries in 3,855 histories, 56,846 were mutants. **All 136,034 leaves, and all changes to store, were the same bytes,** with 29,763 remembered refusals among them.

Only answers that nobody stores differ: the wording of some `Malformed` and `InvalidJob`, and five expired writes that 2.1 called done, which was changed on purpose.
Writes were really signed and decoded. The histories have no true certificates, attestations or keepers' signatures, so commands went on to the rules whatever `authority.Check` said.

Then `blackbox -from`, patched to stop halfway, kept two new replicas beside three of 2.1, with Q = 4, so that every checkpoint needed both builds. Gateways and operators were mixed too.
It had 30 polls, 23 revocations, 2 cancellations and 4 wipes, and an old replica installed a new one's snapshot. Every audit passed. The judge's only complaint was that no later edition began.

### Changes, moves and rolls under faults

`go test ./internal/node/gateway/casting -run RaceFaults -closes 100` passes. One poll has a standing roll, groups, its own gateway, changed and replayed votes, two passes for each voter, and a move at the last moment.
In half of the seeds the members are down until the close, and then t return. Shards that are added and closed have a test of their own. A second total after a restart already had one.

Wrong guesses: the test at first owed a receipt only to those with tickets, and so passed over the lost change, which never got one. Reading found it.
Seed 7 looked like a bug: a voter was told `Unavailable`, since a gateway could not prove `AlreadyVoted` in an outage. That is the documented answer, and the test's voters now cast again.

### Wrong clocks

These are real processes, under `blackbox -edition 3 -shards 1`. Clocks step either way by 5 s to 40 days, or are wrong from the start.

| Whose clock | Polls | Result |
|---|---|---|
| one replica's, a gateway's, the committee's (`-faults clocks`) | 50 | no violation |
| one box's, or a whole shard's | 26 | no violation |
| those of boxes, and in two rounds all three replicas' | 34 | 35 violations. Ledger time leapt 90 s, five polls failed, and members still had a failed poll's secret 45 s after the run. No count was wrong |

Ledger time follows a majority of clocks, so the last is beyond the design. Edition 2 also breaks promises under it: 6 violations, after a leap of 5 s. Why the secrets stayed was not traced.

### When every gateway is out

**Seeds 54, 108 and 148 break no promise.** By docs/promises.md, the network stops working for a ballot once every gateway has been under a fault later than 3 s before the close. Version 2.1 has the same words.
So the test now lets a voter with a ticket be lost only if every gateway was struck and the seal warns. Its seeds, faults and timing are as they were.

**But edition 2 does better.** Its gateways name their voters to the replicas, which wait up to 15 s for them. In this build, eight voters were waiting, G was 90 s, and both gateways were killed 0.2 s before the close:

| The gateways return at the close + | 1 s | 2.8 s | 5 s | 12 s | 17 s |
|---|---|---|---|---|---|
| Counted in edition 2 | 8 | 8 | 8 | 8 | 0 |
| Counted in edition 3 | 8 | 0 | 0 | 0 | 0 |

That is [the price that was chosen](edition-3.md), and a network with one gateway pays it most. `isCleared` could wait longer than W when no gateway is steady.
Every poll that closed with no gateway would then be sealed later than is promised, even with no voter to wait for. It was not changed.

### Still not checked

Load, the pages' casting, and the time to refuse a hostile request.
