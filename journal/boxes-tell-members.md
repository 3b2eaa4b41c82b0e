# Boxes tell members of totals and ends

## The problem

For each poll of 6 of 11 that closed, the replicas sent members 17 updates with proofs, 143 KB in all. That was a fifth of a follower's time, and the slowest follower that must sign sets the pace of `federation`. [a-close-in-version-4](a-close-in-version-4.md) has the counts. None of it needs a signer: every box follows the same cosigned log, and has added up the total itself.

## The design

It applies only in a rush, from edition 6, to shards whose boxes run apart, and to operators that ask for it. A lone poll, a box inside a replica and an operator of 4.0 are served exactly as before.

1. The watched replica says in each response whether it leaves news to the boxes. It leaves nothing to them before it has said so to that operator.
2. A poll's first t members then open one stream each at its carrier, 1 to 4 s before the close. The box speaks twice: with the seal, the total's leaf and the total, and with the end and the payment.
3. The replica still tells every member of every total, but as a *hint* of a few bytes, with no proof, that may wait 1.5 s for other news to travel with. The end replaces it, if that comes first.
4. A spare asks a box for the total when the replica calls it, because the poll is stuck or the line is short, or by its own clock half a second before it would go uncalled. Otherwise it asks only for the end, of a box to which it has a connection.
5. If a hint is not proved in time, a member asks as many boxes as make one honest, and only then a replica. A box that kept back what the next had ready is passed over for the share too.

| The carrier is | The first t have the total | Cost to the replicas |
|---|---|---|
| Well | a hop later than from a replica | none |
| Dead, of version 4.0, or sending false proofs | at once, from the next box | none |
| Paused, far behind, or silent on purpose | after about 2 s, from the next box | none |
| Like all its shard, over 2.3 s late or out of reach | from a replica | one look-up for each member, once |

A poll with under 10 s left for its shares, or with a reported loss, is told by the replica as before.

## Why leaves under several checkpoints are safe

A member has a record that was proved and bound to its digests, up to the key or a move. A box sends later leaves, each under the checkpoint of the run in which it read that leaf. `evidence.Network.ReadOn` adds them.

- **In the log, and in this era.** Each leaf needs an inclusion proof under a checkpoint with Q signatures of the present era. The box signs nothing, and nothing is taken on its word. An operator drops all its seats at a change of era, so no record meets a leaf of another era.
- **Of this poll, and in order.** Each leaf must name the poll, have a higher index than the last, and be a milestone that may come next. That is the code that reads a whole proof. The seal counts the moves and the end counts the milestones, so none can be left out. A second total is refused, and the seat never takes a record back.
- **One log.** Any two checkpoints of an era share an honest signer, so one log begins with the other. The longest therefore includes every leaf at the same index, and the record is the one that a single proof under it would give. The watch has relied on this since it began to send only new leaves.
- **If that fails,** because Q replicas collude or were all restored from a copy, the same number may be two polls in two histories. A single checkpoint would keep those apart, and the splice does not, so the total does it. It must have the digest in its leaf, and its context covers the draw's job digest, the key digest and the seal, which are taken from the member's own record (`records.CheckTotal`). So a total of any other draw or key is refused. Totals of version 2 have no such context, and so never go this way.
- **One total.** Nothing changed here: before a share leaves, the keys folder records the total's digest, and refuses any other for that draw.
- **Erasure** needs the end and the payment, proved in the same way. A hint of an end only makes the member ask. In a forked log, the other history's end of that number could have a secret erased, which costs no secrecy. A replica can already do that with a whole proof, if the operator sits on both committees.

Each proof's checkpoint is also compared with the recent ones and with the head, so a box can bring evidence of a fork, as a replica can. It cannot make any up.
