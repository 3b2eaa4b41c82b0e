# Observers hear from gateways, and not from replicas

## The problem

[In version 4.0](a-close-in-version-4.md) a leader spent 0.41 ms of its 3.5 on each poll's observer, and sent it 64 KB. That was four proofs of the whole record, on each of two streams.
In `federation` look-ups were another 9% of the leader. The code has two sources of those, which we did not tell apart by measurement:

- Each observer asks for 16 late polls a second, and most such questions went to every replica.
- A result whose seal names a dead gateway asks two gateways for that one's note, which never comes. Each asked all the replicas. The sixth run had 3,105 such results.

Every gateway reads all of those leaves anyway, each with a proof.

## The options

| Option | What came of it |
|---|---|
| The gateway keeps the log's hashes and every open poll's leaves, and proves whole records | The prototype. The leader's share went to nothing, but it cannot prove a poll that is older than the gateway, and keeps about 4 KB a poll and every hash. And the log has no revisions, so its stream could not be resumed at a replica, as P28 promises of any watch |
| **The gateway passes on only new leaves, each under the checkpoint that it came with, to a reader who asks for that** | Chosen. The observer has the record already. So the gateway needs no tree and knows nothing of a poll's past, and a restart loses nothing but the last minute's news |
| Give an observer of 4.0 the same | It needs whole records and revisions, so the replicas serve it as before |
| The total comes in the stream | Not built. Each gateway would fetch every watched poll's total, and send 13 KB on both streams, even to an observer who awaits just one of all the polls |
| The total comes with the shares | Not built. It saves a call, but needs boxes of 4.1, and the download would no longer overlap the members' work |
| **The observer asks for the total while it awaits the shares, and the gateway reads it at a box** | Chosen. It adds no round trip to a tally. It costs a gateway and a box one call a poll |

## How it works

A watch with `or_news` gets milestones and notes from package `gateway/news`, which keeps the last minute's, in at most 128 MiB. A reader is only a position there, and is woken only for its own polls.
Each response says which leaves it covers. If no stream has covered some, the observer looks its polls up, 256 at a time, and each at most every 2 s.

`GetJob` with `known_leaf` is answered from the same leaves, if the gateway is sure to have all that follow that one. Otherwise, or if it has heard nothing of the log for 3 s, it asks the replicas as before.
The streams are then silent too, so that their readers try other gateways.

**Nothing that was fresh is now stale.** Only a wait uses news, where an old answer means a longer wait. Its first read, `Job`, `Result` and `ShutOut` go to the replicas.
A wait's result has the notes of two gateways that have read the poll's end. It may lack one that was logged in the last round trip, and then says that the count is not known, as it does for any later note.

**A gateway can add nothing.** [Leaves under several checkpoints](boxes-tell-members.md) make the same record as under one. After a handover or a reset, the observer joins no leaves of two eras, and has the whole record proved again.

## What it gained

Each pair ran at once on the same cores: 300 polls of 6 of 11 at the toy profile, with each replica held to half of a core. The nodes were the same, and only the observer differed. The machine was very busy.

| CPU a poll, ms | Leader | Followers | Gateways | Boxes | Observer and lab | Last tally, s |
|---|--:|--:|--:|--:|--:|--:|
| First pair: whole records | 3.18 | 2.0, 2.4, 2.2 | 2.8 | 16.3 | 3.9 | 3.5 |
| News | 2.55 | 2.1, 1.9, 2.2 | 2.5 | 15.6 | 3.5 | 3.1 |
| Second pair: whole records | 2.41 | 1.9, 1.7, 1.7 | 2.3 | 13.5 | 3.2 | 3.2 |
| News | 2.28 | 1.8, 2.1, 1.8 | 2.4 | 14.1 | 3.3 | 3.2 |

So the leader gained 0.63 and 0.13 ms, and the other differences are within the noise. An earlier pair at the standard profile, beside the round's first build, gave 10.9 and 10.2 ms on a host that slowed both threefold.
These runs have no dead gateway and few late polls, so the gain in look-ups was not measured.

In simulated time at 80 ms, a lone poll's tally is checked 890 ms after its close either way. A test counts that the replicas give its observer no record from a second before the close.
The commands, the console, callbacks and the Go library also watched all polls in order to await one. They now name it.

## Wrong guesses

- **That a gateway which is not ready could have the replicas serve the watch meanwhile.** After a restart its observers then stayed on the replicas for good, and each was first proved all the open polls. It now refuses until it is ready.
- **That the network's edition could decide who gets news.** A poll from before edition 5 has no head start, so its observer needs a replica's word of its shares, or is a round trip later. An observer who meets such a poll now changes to whole records.
- **That a box has a total for long enough.** It dropped one a second after the poll's end, so an observer who lagged went to the replicas after all. It now keeps it for 10 s, within the same budget.

## The log's streams

We believed that all gateways and boxes read the log at the leader. Each box reads at its own keeper's replica, and over eight gateways are shared out. So in `federation` the leader has 16 streams, and a follower 8.

| Option | What came of it |
|---|---|
| **Encode each run once** | Built. It was already read and proved once. A leader's four streams cost 0.06 ms a poll in all, which is below the noise of our runs, so this gain was not measured |
| **Scatter the readers of a replica that fails** | Built. All went to the next one, so with the leader dead one survivor had 24 streams and the others 8. They now have about 13 each. That is by count, and was not timed |
| Move the eight gateways to followers too | Not built. With three signers of four it would cost no time, since every replica has the third signature at the same moment. But it saves the leader about 0.1 ms a poll, and gives that to followers, of which the slowest set the pace of the sixth run. And one that stalls would hold up receipts and seals for 1.5 s |
| Leave other shards' rows out of a box's stream | Not built. Readers would share fewer encodings, and a close has few rows |

## The last seals

In `federation` the last seals came 6 to 12 s after the close. We changed nothing, and this is from reading, not from a run.
A gateway awaits a silent voter for 3 s, and that clock stops while the ledger is out. The leader dies 1 to 2 s after the close, and an election takes 2 s, which makes about 6.
A gateway also clears a poll only once it has read its last ballots in the cosigned log, which the sixth run's slow signer held up. To cut either wait would lose voters.
Nine tenths of the polls were sealed within 2.5 s, and the boxes' line was never short of those, so the last seals did not delay the last tally.
