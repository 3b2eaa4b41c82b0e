# How many batches the ledger takes

Every replica now verifies every certificate, and the one that takes a batch does so twice. A prototype on version 1 had shown 2,850 batches a second with the leader on two
cores, 3,900 with many polls' batches in one entry, and 6,000 with gateways using followers too.

Our figures are from `BenchmarkBatches`: three replicas, the leader confined to two cores, batches of four ballots and six signatures, 256 under way. Each is the
median of three rounds. **The machine was crowded** (a load of 30 to 45 on 32 cores), so read the ratios.

| Batches go | A second | The leader's CPU for each |
|---|--:|--:|
| to the leader | 2,230 | 785 µs |
| the same, with members' keys kept unpacked (eight runs) | 2,250 to 2,690 | 655 to 785 µs |
| all to the followers | 3,490 to 4,620 | 340 to 400 µs |
| to the leader, and round all three while it is busy: **what gateways do** (two runs) | 3,220; 3,510 | 510; 500 µs |

Signatures were 34% of the leader's profile, and a fifth of that was unpacking the same few keys. Keeping them takes a signature from 24 to 17 µs in a
certificate alone, from 20 to 13 among 48, and from 14 to 12 among 384 (`BenchmarkWhichHold`, on two quiet cores).

Sending everything to the followers is quickest here only because they had more cores than the leader. With like machines, taking turns shares the work about evenly.

## When is the leader busy?

A follower costs a batch half a round trip more, so gateways should leave the leader only when that pays.

| Sign | A second | |
|---|--:|---|
| it waits 15 ms for a processor, which is what "lags" means elsewhere | 2,550 | our first guess, and no gain: the door keeps that wait short by queueing requests |
| 6 ms; 2 ms | 2,830; 3,810 | 2 ms is also what a shared machine shows with no load of ours |
| it has a queue as it answers | 2,850 | answers leave together, just when the queue is empty, and each one called the gateways back |
| **a batch found a queue of 16 as it came; the next 256 then go round** | 3,220; 3,510 | needs no clock, and only this replica's own overload sets it off |

## Many batches in one entry

Not built. Entries are already appended, sent and applied in groups, and all of raft's work on them was about 3% of the leader's profile, which bounds the gain.
The rest is signatures and moving 13 KB a batch. The prototype's gain came with not saving the running sum, which a replica needs in order to restart. Many batches in one *call* might
save part of the tenth or so that goes to HTTP; that is untried.
