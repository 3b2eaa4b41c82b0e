# Sealing: the close stops voters, not batches

**The problem.** In version 1 a ballot counted only if it had crossed a gateway, t members and the ledger before the close. Any slowness
in the last seconds, which is when most people vote, turned them away. We knew from runs that passed the checker: 449 of `rush`'s 23,836 ballots were
refused with the nodes on eight cores, 1,653 of `line`'s, and 7,572 on four cores. Each failed run had added a heuristic, and the gateway had 43 durations.

The design, and those figures, came from a prototype on version 1. This entry is about what building it properly changed. Version 2.1's `docs/sealing.md` has the result.

## Choices

**One signature for each poll's release**, and not one over a list of polls. A list is cheaper to check, but a message with 300 polls would
have had to go into each of up to 300 seals, or into a leaf of its own that the audit must chase. With one each, the `Sealed` leaf proves itself.
The price is 1,200 signatures in a `rush` with four gateways, which each replica checks twice in batches: reckoned at 40 ms of CPU, and not measured apart.

**A lapse names no poll.** It says "I heard nothing of this gateway from a to b", which is true of every poll that had closed by b. So a dead gateway costs
Q signatures however many polls close. Its start also tells whether the gateway was dead for the whole last minute, with no flag for that.

**Releases go into the record when a seal is overdue.** The first plan kept holds wholly out of the log. But a poll that seals by itself at close + G then
knows of no release, and could not name the gateway that held it. Now any replica proposes what it has known for a while and the log lacks. That also mends a case we had
not seen: a gateway that reaches a follower and not the leader neither lapses nor releases. Lapses are never kept, since the gateway may be back before the others are done.

**`Sealed` is a milestone of its own**, before `Closed`. A poll with too few ballots has no total, and its gateways still need proof of who was counted.

**The core is the whole gateway, not one lane.** The line's capacity, the workers, and whether the gateway is congested are all shared. With a core for each lane those would have
been in the driver, outside the simulation. One lock covers it; nothing under that lock does more than sort a few lists, but for signing a release.

**A batch is made up when a worker is free**, and its proofs are checked then. So batches grow by themselves when processors are short, and a ballot in line is only its bytes.
Version 1 verified first, in groups with timers of their own, and kept each parsed ciphertext.

**No spare member until one has signed.** A threshold is more than half, so while none of the t that were asked has answered, the other n - t cannot make up
a certificate. After the first signature a member is slow if it is long behind the last of its fellows. That replaced six durations and a congestion factor, all there to stop
an overloaded committee from being sent each batch n times.

**A refusal keeps the certificate.** Certifying again on a replica's word would let one liar use up the members' room for those serials. The lane sends the same
certificate to another replica, and breaks a batch up only when proved leaves show that the ledger cannot take it.

**The gateway fetches every poll that names it at once**, and answers a voter's opening from that copy. The plan was lazy lanes. But a gateway that has no key cannot check
a pass, so through an outage it could tell nobody that they were in line. Whoever wrote the lab's voters saw the other half: a phone that opens the page during an outage got no poll at all.
No workload shows that, since the lab's voters open each poll once.

## What the counts mean

A gateway's note counts voters whose pass and signature held. It does not go back to check their proofs, so a voter can add one to it with a bad ballot. We took that over keeping a
sealed poll's ballots for a count that only ever warns.

## Tests that went

The gateway's tests of the hurry window, the backlog, the priority and the spacing went with that code. `TestHedgedBallotStandsByThroughAnOutage` checked that a copy was dropped when its
voter hung up, which the design now forbids. Its other half, that a copy does no work through an outage, is `line.TestACopyStandsByOnlyWhileThatSavesWork`, in exact time.
