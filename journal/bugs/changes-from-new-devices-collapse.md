# A crowd of changes from new devices collapsed

**Found by** a tester of version 4.0.

**Showed.** With keepers 100 ms away, 4,000 voters changed their votes in 10 s, from devices with no receipt. Receipts came at 30 to 120 a second, and 719 changes with tickets were not counted. The result warned.

**Cause.** Three limits went by a count and a round trip, and not by what the machines could do.

- A gateway made 8 calls to the boxes at once, each for one ballot.
- A change's `GetFates` took one of 64 turns, at each of two gateways.
- Each notice had the gateway ask every replica for the first ballot's receipt, and give up after 400 ms. An answer that took longer was thrown away, and the next notice began again.

**Fix.** Whoever gets a turn at the boxes also fetches for up to 63 who are waiting, and each gets their ballot as it comes. They keep their places meanwhile, so a row that no box has delays nobody else in its call. `GetFates` for one voter of an open poll takes no turn: it costs a replica what a receipt does, and memory bounds it. A parent's receipt is asked of one replica, since it proves itself, and of Q only if that fails. The call outlives the stub, so the next try finds its answer.

| 1,500 changes in 10 s, at 200 ms, on five shared cores, one run each | Median wait | Worst |
|---|---|---|
| Before | 10.8 s | 18.5 s |
| With ballots fetched together | 6.8 s | 9.9 s |
| And the parent's receipt fetched once | 5.8 s | 8.0 s |
| And no turn for `GetFates` | 2.9 s | 3.4 s |

**Cost.** A replica that hangs or lies can add a second to a change whose parent is asked of it first.

**Tests.** `parents_test.go` in `gateway/casting`.

## Still open

The tester's own case needs more than five cores for the nodes and the voters together, and was not run on more. On five it still collapses: 1,306 and 2,358 changes had receipts in two runs, against 1,941 before, on a machine too crowded to tell them apart. With 2,200 voters it was 1,933, against 1,829. A change whose download fails asks for its fates again.

To pause a notice that had waited 1.5 s was tried once. The case collapsed all the same, though other work took half of the cores in that run. It was left out, since a pause also holds the seal. A change that kept its fates between tries could miss a later vote from another device.

Each change that waited also sent a notice a second to each of its gateways, since it was told of room that it could not use. A repeated notice is now held for 6 s instead, so clients of 4.0 gain too. Unlike a pause, that ends when its voter hangs up, and does not stop the V after which they are given up.
One who vanishes without closing their connection holds the seal up to 6 s longer. `TestChangesThatWaitForTheirParentsSeldomRepeatTheirNotices` counts the notices. The tester's case was not run again.
