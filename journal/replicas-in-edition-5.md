# The replicas in edition 5

Dealings and shares [move to the boxes](edition-5.md). This is what the replicas do instead, and what then limits how many polls they can open and close.

## Finding work that only boxes have

Operators, gateways and audits of 3.1 ask a replica for a dealing by its hash alone. So each `Worked` leaf adds a key of hash, seat and poll to a table that follows from the log, and which a snapshot's receiver makes again.

| Option | Verdict |
|---|---|
| The key is the hash, and the value the poll | My first guess. Q lying boxes can have one hash taken twice, or an epoch key's. The retention would then release a reference that is somebody else's, and the replicas would delete a key that is in use |
| **One key for each seat's piece** | **Chosen.** The retention skips exactly the references that were never made |
| Slices: fetch the dealings, and use the replica's verifier | No new code, but each replica would read 2.3 MB a poll and keep caches, and a shard that hangs would hold the lane of all readers |
| **Slices: pass the question on** | **Chosen.** A dealt slice is checked against `Keyed`, and a sum needs Q boxes to agree. Each shard has its own lane. Only a poll that was dealing as the edition began takes the other way |

A replica has no use for the poll's number in `GetBlobs`, since the index gives it. A bubble test found that reading an ended poll's result could stall until the retention. It passed once boxes fetched the dealings that they had not signed for.

## The relay

The design sent relayed work to the keeper's own box. A poll's pieces then pass as many turnstiles as there are replicas, so it goes first to the box that its poll prefers.
No box is believed: after "taken" the replica catches up and looks, and tries the next box if its state does not show it. At first it turned a box's `TooLarge` into `Unavailable`, so an oversized dealing was sent again for two minutes. An old test caught that.
It also gave up at a box's `TooLate`. Once every replica began at the same box, one liar could so fail a poll and have its members named, which the carrier's tests showed.

A shard is *behind* if its latest work says so, and none has said otherwise for 250 ms. Spares then wait ten times as long. Holding them back outright was rejected, since one lying box could then fail a poll that has a dead member.
The pacer first narrowed four times a second while a shard was behind, and an overloaded network's keys fell to two a second. A box reports a wait of 2 s, so the window now narrows once in that time. That change was not measured by itself.

## A long line for draws

Of 450 polls requested at once on one core, 3.1 charged 300 and failed them after two minutes.

| Option | Verdict |
|---|---|
| A replica refuses, as planned | That refusal cannot be signed, since another replica may take the same write. A client that asked again could pay twice |
| The rules estimate the rate of draws | In a burst the estimate has not yet risen, and in a steady stream the line is short anyway |
| **The rules refuse a request with no draw window while 96 wait for each shard** | **Chosen.** A quote then comes with a window. If the line grows after the quote, the library asks again, but the commands and the console show the refusal |
| **A replica holds such requests for up to 10 s while 64 wait** | **Chosen as well.** Otherwise a fast network would refuse a burst from a client of 3.1, which it used to serve |

That scene was played again in edition 5, once in each way. Through `Request`, all 450 had keys within 193 s, in order. A program that signs its own request and does not ask again got 149 keys, and 301 refusals that cost it nothing.
The slowest answer to a request took 39 s. How many polls a second a large network can open was not measured.

A poll with a draw window can still fail, if its close comes before the network can make the keys ahead of it. At half of its time it goes to the front.
Beacons are made only for the first 256 of each shard, since a replica repeats its parts ten times a second.
A request was also charged 256 bytes of its caller's rate for each open poll, for a pass that the rules no longer make. Beside 20,000 polls that would have let strangers make 12 requests a second.

## The applying thread

`BenchmarkAPollsLife` plays 3,000 polls of 6 of 10 at the standard profile, on a real database and four cores of a busy machine. These are µs of the thread's own CPU for a poll, in three runs of each build, in turn.

| | Request | Draw | Dealings | Close: seal, total, shares and result |
|---|--:|--:|--:|--:|
| Edition 5 | 73, 72, 64 | 946, 882, 1,009 | 532, 558, 563 | 388, 398, 433 |
| Commands decoded and verified while they are logged | 48, 40, 55 | 233, 253, 232 | 495, 522, 364 | 292, 298, 282 |
| And records encoded on all processors | 57, 45, 52 | 230, 232, 251 | 585, 517, 357 | 265, 240, 303 |

The first change takes 28% off a close. The second takes perhaps 7% more, which is within the noise. Neither saves CPU, so they help only where a processor is free.
The first row has a quarter of the signatures, and its draws a quarter of a beacon's check, which a real replica has mostly made before. The study had 780 µs for a close in edition 3, with no signatures.
At 270 µs, 20,000 polls hold the thread for 5.4 s. What is left is spread thin: a third is the rules, and the rest is the database, the leaves and the watchers' indexes.
Dealings gained little. Half of their time is clearing and copying memory, which the benchmark's growing heap makes worse. At 100 polls a second a poll's opening takes 8% of the thread.

## Syncs in a row

With every sync of every node delayed by 100 ms, through `strace`, eight polls closed one at a time. In one run each, the median tally took 2.70 s in 3.1, and 2.04 s in edition 5.

| Waits for | Syncs |
|---|--:|
| Three entries: the seal, the total, and the shares with the result. Each waits for the write under way, its own two, and the floor | 12 |
| A member's note of its answer | 2 |
| The boxes' store of the shares | 1 to 3 |

The gain is that of the result's own entry, and of the shares' blobs. Two ways to shorten an entry were weighed, and neither was built:

- **Sync `PROMISES` beside the log, not after it,** which would save three or four. But a database that has lost its last write to damage would then look like one that a power cut interrupted, and would forget what it had acknowledged.
- **Begin the next write during the sync of `PROMISES`,** which would save one or two. On a disk that takes syncs one at a time, each entry would wait for five and not three.
