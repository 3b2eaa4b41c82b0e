# Dealings and shares at the boxes

## The problem

In version 3.1 every replica checks and keeps each poll's dealings and shares, about 3.5 MB. So more machines close no more polls, and 20,000 would put 70 GB on each replica.

A profile of 100 polls with committees of 6 of 10, on eight cores, gave 479 ms of CPU a poll for its key, 106 for preparing shares, and 65 for its close. Only 7.5 ms of the close is cryptography that
cannot be done without. The rest was calls: at the replicas, nine writes, 16 proofs checked where 12 would do, and 9.5 commands in the log, for each poll.

| Tried before building | Result |
|---|---|
| Seven small changes, and a cheaper proof for shares | 13% less CPU, and a worst tally 5% shorter. The replicas' part did not move |
| The ledger publishes with the last share | At 80 ms, a tally of 1.17 s against 1.21. It would also do away with the combiner |
| A model of a close at the boxes, with real processes, proofs and syncs | 25 ms of CPU a poll and 0.33 s, against the product's 79 ms and 1.12 s. It had no raft, limits or faults |
| Raw frames in place of Connect, in that model | 25 ms against 31. Not built: it would need its own limits and hedging |

## The design

Such *work* now travels as ballots do. A member sends its *piece* to one box, the *carrier*, which stores it at Q boxes and sends the ledger their *words*. [work.proto](../proto/quorumglass/v1/work.proto) has the calls.

| Who carries work | Verdict, by reasoning |
|---|---|
| The member | Sound, but 20,000 polls would still make 120,000 calls to replicas, and home links would upload Q copies |
| A gateway | One more copy, and a result would come to depend on gateways |
| Each box tells the ledger by itself | The rules would hold rows that are pending. Two dealings of one member could each stay short of Q, and a dealing could count before its key part came |
| **Any box, with one preferred** | **Chosen.** Nothing is pending, and no box has a duty that another must take over |

[A word](../docs/formats-3.md) covers each piece's `statement`, which is the digest that replicas attested in edition 4. So a word is of no use in another era, or for another job of the same number, or for another key or total.

These points were settled against the faults that it must survive. The first three differ from the first plan.

- **The `Worked` leaf comes before the milestones** of its entry, where that plan let it follow even `Final`. A box that read `Keyed` first would find dealings that no leaf names, and ask the replicas for blobs that they never had.
- **A shard served when its oldest word was given,** and not when the entry was applied. A word is good for 10 s and any command may be applied twice, so one replica could otherwise keep a dead shard alive for that long, and have its members named.
- **The room that a poll books does not change,** though its dealings move. 3.1's audit of the log works out each keeper's part of a charge from that room.
- **The rules compare a piece's statement, and not `authority`.** Its verdict is for a whole command, so one piece of a poll that had just ended would cost all the others.
- **The words do not cover a `Publish`.** It comes while they are being gathered, and the ledger checks it against the shares anyway. Nor do they cover authors' signatures. A carrier that spoils one only loses its own command, which it could have dropped.
- **The leaf says whether a piece is lasting,** so the replicas' index from hash to poll follows from the log alone. A hash's reference is to be skipped at the retention only if the index names that very poll, since anybody can attach the same bytes elsewhere.
- **Boxes fetch pieces by `Fetch`.** A piece has a row with a voter number from 2³¹ up, so levelness, repair and handovers need no second call.
- **The new calls are in new services,** since one more method of an old service must be given to every stand-in for it.
- **Gaps in service are kept, and not each command.** The time of service is stored again only when it has moved by half a second, since work comes every 10 ms.

## The carrier

**Only the log settles a piece.** A piece keeps its turn at the turnstile, and its member is told nothing final, until the box has read it in the cosigned log.
I first meant to answer on the replica's verdict. But the log comes a round trip later, and in that time every spare would have been let through and checked. It also makes a lying replica harmless: if the log
does not bear a verdict out in 2 s, the piece goes again, to another replica. Nobody waits for the later answer, since members go by the log too.

**A flight is one try.** A batch is stored and submitted once, and each piece that the log still lacks joins the queue again. Renewing words, outlasting an outage and parting with a bad piece are then one loop.

**No box's objection refuses a piece.** The carrier has checked it, so it asks the next box. If that leaves too few, the batch is parted by who objected, and the rest goes on.

**Its own word is one among the others.** So a carrier whose disk is full or hangs still carries.

**Batches.** One leaves at most every 10 ms, and at once from an idle lane. The exception is a share that is not its poll's last, which waits up to 10 ms for that one. Sent at once,
a lone poll's shares met three syncs in a row, which showed when each sync was made to take 100 ms. That run was not repeated.

**The result** goes in the command that has the poll's last share, or else in the next.

| If the result comes after the shares have left | Verdict, by reasoning |
|---|---|
| Send it as an ordinary write | A replica judges that by its applied state, so it must wait for the shares. That is no sooner than the member's own write |
| Send the last command again, with the result | At the end of a rush, each of 40 results would repeat a command of 40 pieces |
| **The next batch, which has no piece if need be** | **Chosen.** It costs one more round trip between boxes |

**Signs of progress.** A member must notice a dead carrier in 150 ms, and a rush keeps a thousand members waiting for a second. So the carrier speaks after 100 ms, and then after half as long again as it has had the piece.
A carrier that is stuck says so. When it only fell silent, a carrier that had lost the other boxes cost a tally 3.6 s, and it now costs 2.

At first each new step earned a carrier 3 s more. A liar then held a replica's relay for 10 s, and a key took 9.4 s. It now has 2 s in all.
When the relays came to prefer the poll's own box, its false "too late" ended every one of them, and the poll failed. A relay now goes on to the next.

## The first build collapsed under overload

With 300 polls on three cores, four keepers and Q = 3, version 3.1 completed all, and this design 98. One box carried 3,170 shares, where its part was 370, and proofs were 6% of its time.
Every way of passing over a dead box went by the clock. Once the queues were 3 s long, they all fired for every piece, and the queues never drained.

| What multiplied the work | Now |
|---|---|
| A member went on to every box, and then through Q replicas | It stops once n − Q + 1 boxes say that they have the piece. One of those is honest, so the shard is only busy |
| Each box that was sent a copy stored it at Q boxes | While 16 of its pieces are each over a second old, a box holds back the polls that prefer another |
| Each late batch went to one more box | One batch at a time does. The others follow only if that box answers in half of the time |
| A store was given up after 5 s, or when a probe was late, and begun again | It has 10 s, and goes on while its member is told to try elsewhere |
| A box that refused one piece kept none of the batch | It keeps the rest, which are then renewed without their bytes |

A fixed window of pieces in flight would be simpler. But 300 polls at 80 ms need 600 shares in flight at each box, which is more than a small machine should be given. It was not built.

With these, and the members' side of the first, the same workload completed 239 and no batch was tried twice. Every poll that had its key and its ballots was tallied, within 13 s. The changes were not measured one by one.
**That was still worse than 3.1,** until [three more changes](keys-under-overload.md): 56 polls were not drawn or keyed before their close, and 5 opened too late for their voters. The processors were full. At 3 of 4, three boxes check each dealing where two replicas did,
and all four prepare each close. In a profile of a third of that load, a poll cost the boxes 168 ms, of which 37 were proofs, and the rest mostly moving its bytes.

## Figures

Simulated time, with 80 ms between any two machines, three keepers and one poll. Edition 5 has the range of ten runs, and edition 4 one run, with seven members. A fault begins just before the draw, and again at the close.

| | From the draw to the key | From the total to the result |
|---|--:|--:|
| Edition 4 | 0.44 s | 0.49 s |
| Edition 5 | 0.72 to 0.84 | 0.32 to 0.44 |
| The carrier's disk is full | 0.72 to 0.76 | 0.32 to 0.44 |
| The carrier dies | 0.88 to 0.92 | 0.40 to 0.52 |
| It drops the work, or calls it false | 1.0 to 1.1 | 0.40 to 0.52 |
| It hangs | 1.0 to 1.1 | 0.63 to 0.75 |
| Its disk hangs, or the next box does | 1.6 to 1.9 | 0.57 to 0.71 |
| It loses the other boxes | 2.9 | 1.8 to 2.0 |
| It loses the ledger | 1.0 | 2.4 to 2.5 |
| It feigns progress | 3.1 | 2.5 to 2.6 |
| It says "taken" or "too late" | 4.3 to 4.8 | 3.9 to 4.0 |

A key takes longer, since a member must first connect to a box, and the box must first fetch the committee's keys.
The first close took 0.48 s, since the connection for shares had yet to be opened. Boxes now keep it open.

On processes, 100 polls of 6 of 10 closed together, with 200 operators and three replicas with their boxes inside. That was on four cores of a busy machine, in turns. The close's CPU is from `perf`, from the close to the last checked result.

| | Version 3.1 | Edition 5 |
|---|---|---|
| CPU of all nodes at the close, ms a poll | 59, 78, 74 | 70, 59, 60 |
| CPU for a poll's whole life | 808, 806, 752 | 707, 713, 649 |
| Worst tally, s | 1.66, 2.18, 2.08 | 2.03, 1.71, 1.71 |
| Worst wait for a key, s | 11.6, 10.6, 8.6 | 9.3, 9.2, 7.9 |

**The aim of under 50 ms is missed.** Six later runs gave 47 to 72 ms, so the machine's noise is as large as the gain. Operators have nearly half of it, and a quarter of theirs is Go's runtime waking and going to sleep.
Making and checking proofs is 9 ms. The carrier's own code is about 3 ms beside its checks, and no other part stands out. With the boxes inside three replicas, as many machines check a share as before: the gain there is that shards can be added.

Letting a member say how long it will wait cut the carrier's sending of signs from 0.8, 0.9 and 1.3 ms a poll to 0.5, 0.9 and 0.5. The whole close did not show it.

With 200 of 400 operators on version 3.1, and edition 5 beginning while the keys were being made, `small-rush` completed 60 polls of 60. That build did not wait the usual hour for those operators.

## `rush` on a quiet machine

Version 3.1 and 7ceb8330 took turns on 32 AMD EPYC cores, each built without cgo and played by its own lab. All six runs passed, with every poll complete, no warning and no owed voter lost.
The host withheld 2% of the time in the first run of 3.1, and at most 1% in the others. The changes in [keys-under-overload](keys-under-overload.md) came later.

| | 3.1 | Edition 5 |
|---|--:|--:|
| Worst tally, s | 1.86, 1.69, 2.09 | 1.48, 1.38, 1.23 |
| Median tally, s | 1.74, 1.47, 1.98 | 1.07, 1.09, 1.06 |
| All nodes' CPU, s | 553, 416, 421 | 447, 377, 399 |
| Worst wait for a key, s | 11.7, 6.1, 6.0 | 7.2, 6.0, 6.7 |
| Lost, none of them owed | 4, 0, 2 | 0, 1, 0 |

By their medians that is 0.74 of the worst tally and 0.95 of the CPU, against targets of 0.5 and 0.7. A close cost 81 to 90 ms a poll, where the design wants under 50.
Publishing has left the median tally, and the observer's check fell from 0.3 s to 0.1. The time from the total to the first logged share is still 0.65 to 0.72 s.
The boxes are inside the replicas here, so those machines keep as much as before.

## `noon` on a quiet machine

The same way, 3.1 against aa706d10. **Two of the three new runs did not start:** the lab asked about 2,000 operators in turn, and began again at each try of 2 s. That is mended, but the runs were not repeated, so the gain rests on one.
The four that ran passed, with 3,000 polls complete and 542 warnings each. The host withheld 8% of the time in the first of 3.1.

| | 3.1 | Edition 5 |
|---|--:|--:|
| Worst tally, s | 24.9, 15.4, 15.9 | 12.7 |
| Median wait from the seal to the total, s | 11.9, 6.6, 7.3 | 5.6 |
| All nodes' CPU, s | 3,855, 2,709, 2,890 | 2,747 |

The target is 5 s. A close cost 105 ms a poll, and most of a tally is the wait for its total.

## What is left

- A box copies each piece of a store once to send it.
- A carrier's false "taken" or "too late" costs 3 s, since a member sends no second copy on the chance of that.
- A try that takes 2 s makes its box behind, so that words for no piece cannot have members blamed for a slow link between boxes. No test has a link that lets only the small messages through.
