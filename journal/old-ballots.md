# Old ballots go to the boxes

## The problem

Versions 2.0 and 2.1 left each acknowledged batch as pieces with its signers, and auditors got them over the streams that operators opened to gateways. Edition 3 deletes those streams.
Every such ballot must still be auditable until its retention ends, and both verifiers refused a poll that was open at the upgrade.

## Options

None of these was timed. The choice rests on what each can get wrong.

| Option | Why, or why not |
|---|---|
| Keep the streams and repair for one retention | It keeps most of the operator, and the gateway's port for members, for a month's use |
| Read the pieces once, at the upgrade | The first draft. Operators upgrade days apart, so there is no such moment |
| Put rebuilt ballots in the boxes' segments | Those are indexed by rows, which old ballots lack. One wrong flag would add a ballot to a total that has it already, in the frozen sum |
| **A file for each batch, apart from the segments** | Chosen. No index, no recovery, and nothing that adds up can see it. It costs two syncs for each piece, and a file for each batch |

A box keeps no certificate: it asks the ledger for a proved page of 64 when it needs one. An operator knows only batches' digests, so the box lists those with their roots, and the root shows which seat a piece is of.
So an heir's pieces need no record of who was entrusted with what.

Boxes also copy loose pieces from each other. Otherwise three operators that each reached a different box, and then left, would leave a batch that the keepers hold between them and nobody rebuilds.

## Wrong guesses

- That a tenth of the disk was the right place to stop. On a small disk that is just where a box refuses new ballots, so old ones could have stopped the voting. They stop half a reserve earlier.
- That the recorded networks would test the erasure code. Their thresholds are 2 and 3, where one piece is the whole batch. `2.1-wide` was recorded for this, with 6 of 7.
- That the client could ask for many unavailable batches on simulated time. It held a mutex while it looked for other gateways, which hung the test.

## What it does not cover

- A box that never returns holds every leaver's stake until the retention ends.
- An operator stops offering once no box wants anything. If all boxes then lose their disks, it must be restarted.
- As in version 2, an archive cannot show that a revoked pass was counted in a carried poll.
- Both verifiers' checks of carried polls have one author, though they share no code.
