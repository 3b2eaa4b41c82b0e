# Boxes tell members of totals and ends

## The problem

For each poll of 6 of 11 that closed, the replicas sent members 17 updates with proofs, 143 KB in all. That was a fifth of a follower's time, and the slowest follower that must sign sets the pace of `federation`. [a-close-in-version-4](a-close-in-version-4.md) has the counts. None of it needs a signer: every box follows the same cosigned log, and has added up the total itself.

## The design

It applies only in a rush, from edition 6, to shards whose boxes run apart, and to operators that ask for it. A lone poll, a box inside a replica and an operator of 4.0 are served exactly as before.

1. The watched replica says in each response whether it leaves news to the boxes. It leaves nothing to them before it has said so to that operator.
2. A poll's first t members then open one stream each at its carrier, 1 to 4 s before the close. The box speaks twice: with the seal, the total's leaf and the total, and with the end and the payment.
3. The replica still tells every member of every total, but as a *hint* of a few bytes, with no proof, that may wait 1.5 s for other news to travel with. The end replaces it, if that comes first.
4. A spare asks a box for the total when the replica calls it, because the poll is stuck or the line is short, or by its own clock half a second before it would go uncalled. Otherwise it asks only for the end, of a box to which it has a connection. Spares now also [stand by](a-line-far-apart.md) from before the close.
5. If a hint is not proved in time, a member asks as many boxes as make one honest, and only then a replica. A box that kept back what the next had ready is passed over for the share too.

| The carrier is | The first t have the total | Cost to the replicas |
|---|---|---|
| Well | a hop later than from a replica | none |
| Dead, of version 4.0, or sending false proofs | at once, from the next box | none |
| Paused, far behind, or silent on purpose | after about 2 s, from the next box | none |
| Like all its shard, over 2.3 s late or out of reach | from a replica | one look-up for each member, once |

In the last case the member also sends its share the rationed way at once, unless a box has answered a probe.

A poll with under 10 s left for its shares, or with a reported loss, is told by the replica as before.

## What it gains

The rig has four replicas held to a part of a core, two shards and 100 operators, and plays two builds at once on the same cores. Polls are of 6 of 11. Cells are before → after, for one poll, from one pair each on a very busy host.

| Pair | Leader, ms | Followers, ms | Of that, members' watches | Bytes to members, by a follower | Boxes, ms | Operators, ms |
|---|--:|--:|--:|--:|--:|--:|
| 400 polls, toy | 2.35 → 2.32 | 1.90 → 1.65 | 0.29 → 0.07 | 19,900 → 170 | 12.8 → 15.1 | 10.7 → 14.5 |
| The same, 80 ms apart | 3.44 → 3.23 | 2.54 → 2.34 | | | 21.5 → 24.1 | 19.4 → 25.4 |
| The same, with the leader killed and a follower slow | 3.16 → 2.63 | slow 1.84 → 1.62; other 2.63 → 2.28 | 0.27 → 0.05 | 22,600 → 1,100 | 19.0 → 19.4 | 18.2 → 19.0 |
| 200 polls, standard, with boxes and operators starved | 7.17 → 7.06 | 5.16 → 5.39 | 0.60 → 0.35 | 60,500 → 1,800 | 43.0 → 45.8 | 73.6 → 78.6 |

**A follower gains about an eighth, and the network as a whole pays more.** Boxes and operators together spend 1 to 9 ms more on a poll, to save the replicas under 1. That is right only because there can be any number of them, and every replica works for every poll. The closes were no shorter, since the replicas did not limit these runs.

By a profile, an operator's part is 3 ms a poll for checking proofs, of which 2 are checkpoints' signatures, and 1 for the streams. The rest of its close is flat.

The last pair shows no gain. Its shards ended some 15 polls a second each, and below about 40 the backlog's gauge takes every poll of a line for stuck. So the replicas called the spares, and those asked what was missing, as before.

With every box 1.7 s further off, in simulated time, a rush's slowest poll took 19 s in place of 17.

## What failed

- **A hint for each member when the spares are called, after 2 s.** With everything late, the replicas sent a twentieth of the bytes in as many messages as before, and saved nothing: a message costs more than its bytes. Members also asked them for proofs three times a poll. Now hints share messages, and spares go by their own clocks.
- **Starting the share's patience afresh** after the boxes had been silent. Members that were shut out just before the close took 6.7 s, which breaks the promise to those that are live for 5 s. They now take 3.7.
- **Passing the boxes over whenever their news was late.** In the starved pair members sent the replicas about one more share in four polls, most likely for that reason. Now a probe tells late from unreachable. The pair was not run again.

## What was left

- **Hedging the wait as other calls are.** That probes every box that keeps a call waiting, which by count would be some 27,000 probes a second in `federation`. The replica's hint takes their place.
- **One checkpoint for a message.** A box would need the tree's recent hashes. By count it would spare operators a third of their signatures, or under 1 ms a poll.
- **A proof that a share is logged.** The end comes with the shares as a rule, and ends the member's sending.
- **The hub.** Publishing costs a replica 0.035 ms a poll, and looking after spares 0.02.

## The bench at full size

In a run of `federation` with this design, all watches took 2 to 7% of a replica's time, and the hub's publishing 2%. But the pass over some thousand benched polls, fifty times a second, took 2 to 5%. The pause between passes now grows with their number, from 20 ms at 200 polls to 200 ms at 2,000. By count that leaves a fifth of the cost. It has not been measured again.

## Looks without proofs

From 30 s after a close, or half of a shorter window, each operator looks at one of its waiting polls every 4 s. With 2,000 operators that is 500 proofs of four old leaves a second, just when a close is already slow. In a rush a look now asks for no proof, unless it finds news. No close in the rig lasts that long, so the gain is not measured.

## Why leaves under several checkpoints are safe

A member has a record that was proved and bound to its digests, up to the key or a move. A box sends later leaves, each under the checkpoint of the run in which it read that leaf. `evidence.Network.ReadOn` adds them.

- **In the log, and in this era.** Each leaf needs an inclusion proof under a checkpoint with Q signatures of the present era. The box signs nothing, and nothing is taken on its word. An operator drops all its seats at a change of era, so no record meets a leaf of another era.
- **Of this poll, and in order.** Each leaf must name the poll, have a higher index than the last, and be a milestone that may come next. That is the code that reads a whole proof. The seal counts the moves and the end counts the milestones, so none can be left out. A second total is refused, and the seat never takes a record back.
- **One log.** Any two checkpoints of an era share an honest signer, so one log begins with the other. The longest therefore includes every leaf at the same index, and the record is the one that a single proof under it would give. The watch has relied on this since it began to send only new leaves.
- **If that fails,** because Q replicas collude or were all restored from a copy, the same number may be two polls in two histories. A single checkpoint would keep those apart, and the splice does not, so the total does it. It must have the digest in its leaf, and its context covers the draw's job digest, the key digest and the seal, which are taken from the member's own record (`records.CheckTotal`). So a total of any other draw or key is refused. Totals of version 2 have no such context, and so never go this way.
- **One total.** Nothing changed here: before a share leaves, the keys folder records the total's digest, and refuses any other for that draw.
- **Erasure** needs the end and the payment, proved in the same way. A hint of an end only makes the member ask. In a forked log, the other history's end of that number could have a secret erased, which costs no secrecy. A replica can already do that with a whole proof, if the operator sits on both committees.

Each proof's checkpoint is also compared with the recent ones and with the head, so a box can bring evidence of a fork, as a replica can. It cannot make any up.
