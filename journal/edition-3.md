# Edition 3: ballots go to keepers' boxes

## The problem

In version 2.1 each ballot goes through t members of its poll's committee, and each batch puts a 13 KB sum through consensus. Real voters come one at a time, so a batch holds one ballot.
That costs 17 ms of processor time, of which checking the ballot is 0.24. It caps a network near 3,000 batches a second, and lets slow members delay receipts. Six local changes saved 11% together.
Side by side, the product took 20.6 ms a ballot, a bare skeleton of it 10.0, and a skeleton that batches across polls 4.8. About a third of the 40 known issues came from promising "in line" out of a gateway's memory.

[docs/ballot-path.md](../docs/ballot-path.md) has the design that was built. The figures below are from models and arithmetic that came before any node.

## Where ballots could go

Members cannot hold the only copy. At 6 of 11, those who sign a batch and those who answer at the close may share one member. To bear t − 1 liars, all n would have to sign.

| Option | Cost of a ballot | What breaks |
|---|---|---|
| Members or gateways keep the sums | 100 B in the log; 202 KB to members | t live members may be unable to make the total |
| A homomorphic hash | 32 B; some 5 ms a sum | It proves a total, and cannot supply one. A linear hash modulo q can be forged |
| Sums in the log, by ticks | 320 MB/s to each replica for 3,000 polls | The leader's link |
| The committee acknowledges | nothing in the log | One liar certifies two ballots of one voter |
| Several raft groups | 294 KB; about eight groups | Safe, but it deletes nothing, and caps, moves and resets must span logs |
| Three members check | 135 KB | A fifth of the stake has three seats in 38% of polls |
| Ten sampled committees | 202 KB | Any one can falsify the poll: 11% |
| **Keepers' boxes** | 50 B in the log; 197 KB at 5 of 7, and 81 KB at 2 of 3 | Chosen. Keepers carry the ballots, and Q box keys can falsify a shard's polls |

## How a poll could close

| Option | Verdict |
|---|---|
| Spool each ballot to two gateways | Holds and lapses stay, and gateways gain disks |
| Stamp a digest in the log | Hardly quicker than a receipt, and impossible in an outage |
| A fixed grace | Every tally waits, and a longer fault loses voters in silence |
| Public overtime after trouble, with numbered bundles | The first draft. It counted late ballots, and lost voters with no warning |
| **Tickets, and beats that say who is awaited** | Chosen |

## What the drafts got wrong

Two attacks on paper and in models each broke the design.

| The draft | What happened | The rule now |
|---|---|---|
| A gateway cleared a poll once it had sent the bundle | After an outage the store had expired, and the voter was lost unwarned | It awaits a voter until the log has the row |
| Bundles were numbered | One refused bundle jammed all later ones | They have no order |
| k boxes checked, and any shard took any poll | k keys of any shard could read a ballot after the vote, and one dead shard failed nearly every poll | Q boxes, and one shard for each poll |
| Only two absent gateways warned | A leader that dropped two gateways' bundles sealed over their voters | Any one warns |
| An organiser's gateway counted for all polls | It could hold any poll until G | It counts for its own |
| A wiped box counted as whole at once | Two wipes in turn left a receipt for a ballot that nobody had | It counts as lost until it has what was taken 10 s after its start |
| Refused rows were logged | Disks had no bound, and a copy of a counted ballot got a proved refusal | They leave no trace |
| A gateway whose log lagged by W fell silent | An idle network deadlocked. In an overload, gateways lagged by W for 94 to 100% of the time | Beats and bundles say how much was read, and count unless the poll has moved since |
| Waiting voters repeated their stubs each second | A model of 70,000 voters cleared in 58 s | A full gateway holds the request open: 11 to 14 s |

In the timed model, with one fault in 206,750 runs, the first draft lost 343 voters who had a ticket, all unwarned. The mended design lost none. With two faults in 1.5 million runs it lost 1,082, all with a warning.
Sealing at the close + W when no gateway is live has a price: with a lone gateway under a fault, 1,567 of 72,800 runs lose a voter whom waiting until G would save. All are warned.

## Choices made while building the rules

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How do editions 1 and 2 go on refusing fields that now decode? | Every new field of an old message is numbered from 100, and one walk refuses those | A check for each field | A forgotten one would make old logs replay differently |
| What does a request's digest cover? | The spec in its one encoding | Field by field | It gained 26 fields |
| Must a pass's generation equal the roll's? | It must be at least that | Equal | A refusal then never turns into an acceptance, one leaf proves it, and a gateway that lags takes a new link at once |
| Who pays for a change to a roll? | Any signer, with the registrar's countersignature of that very write | The registrar | A roll's key holds no money. A signature of the change alone could be used again after a final refusal |
| Does a bundle carry each poll's context? | Yes, at 32 bytes a poll | Taking it from the record | A poll can end while its bundle waits, and replicas that check at different moments must agree |
| Can a shard leave the settings? | No; it can be closed | Leaving after its retention | A number then always names the same keys, for the same reason |
| Which shard is least booked? | By its open polls' ballots | By bytes over the retention | A new shard would get every poll for weeks |
| How does the seal show who voted? | A tree of the pages that have a bit, each naming the next | A hash of one bitmap | Ten million numbers would make each proof 1.25 MB |
| How does a reader know that a poll was carried? | A `Carried` milestone | The `Edition` leaf | A poll's own proof then says which rules hold |
| When is a committee probably dead? | More than 3 of 64 trial draws lack t present members | Over half of the stake is away | One dead operator with most of the stake takes only one seat |
| Do keepers get the charge's doublings? | No | Yes | They would gain by filling the network |

An operator that has been away for three days leaves the registry, whatever its stake. Before that, those away are still drawn if they hold over half of it. So to be left alone in the draw, lying
replicas must now keep every honest heartbeat out of the log for three days, where before they could not do it at all. Nothing else tells a dead operator from a censored one.

`allow-wide-polls` is off because two decryptions of over 256 slots under one key can expose every ballot, and where 2Q − n is 1 a single replica can cause them.

## Wide shares, and details

A wide share's value was first to be a blob of its own, beside its proof. A write would then have had two attachments, and each needs its own round of storing and attesting. The value now begins the proof's blob, which is kept for good.
That keeps the proof for good as well, at 50 to 180 KB a share, but only for polls of over 2,048 slots.

Details could have been a write of their own, sent after the request. A crash between the two would have left a poll without its descriptions, so they are the request's attachment.
