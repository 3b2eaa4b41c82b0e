# Far keepers or slow disks cut a gateway to 70 ballots a second

**Found by** an independent test of version 4.0, on real processes.

**Showed.** With gateways and keepers 300 ms apart, two gateways gave about 140 receipts a second on cores that were a quarter busy, and that give over 1,000 on near links. Of 9,000 voters, 1,106 with tickets were lost.
With syncs of 300 ms it was 85 a second, and 8,609 of 36,000 were lost at the default window. Each result warned.

**Cause.** The bundler's window took any store that needed over a second for congestion, and shrank to 64 ballots. When that second is the links' or the disks' own, no smaller window cures it.

**Fix.** The window aims at twice the path's own delay, but at most a second more, and never under a second. It learns that delay in two ways.

- From a store that sets out with no backlog. That is believed however long it is.
- From three stores in a row that are too slow at the least window, as when a disk slows down during a backlog. Other gateways' ballots look the same, so this takes the aim no further than W.

Any quicker store lowers it. With no queue on the way the window doubles in each trip, where it grew by the share of the aim that was spare.

**Options,** in the model of `window_test.go`: a store's median and worst seconds, with several gateways at one full shard that is 100 ms away.

| | 8 gateways, 1,800 a second | 32, 5,000 | 32, 1,800 | Ballots a minute, of 60,000, on a path of 1.5 s |
|---|--:|--:|--:|--:|
| Version 4.0 | 0.8, 1.2 | 0.8, 1.2 | 1.1, 1.1 | 4,992 |
| Learn from every store at the least window | 1.9, 3.0 | 1.9, 3.2 | 2.1, 3.5 | over 54,000 |
| **Only from three in a row that are too slow** | 0.8, 1.2 | 0.8, 1.2 | 2.1, 3.3 | over 54,000 |

The first prototype added a second even on near links, and learnt from stores that set out under a large window, so its delay drifted up to 4.8 s. A second bounded the aim by W, which left any path of over 3 s at 64 ballots.
Waiting for five or nine slow stores gained nothing over three. Growing by the spare share of the aim, as before, did 18,244 of 60,000 on a path of 5 s in its first 90 s.
Having all gateways drain together at set times would tell distance from congestion, but stalls a far network for a trip each time, and was not built.

**Cost.** Where the gateways' least windows alone fill a shard for over a second, a store takes 2 s where it took 1.1, so more voters try a second gateway. On a long path, a store can take up to twice that path's delay as the window overshoots.

**What is left.** If a path slows to over W during a backlog, the window stays at its least until the backlog has gone.

**Tests.** `TestFarLinksAndSlowDisksLeaveTheBoxesBusy` fails without the fix. `TestGatewaysDoNotOutbidEachOtherAtABusyShard` fails with the second option.

**On real processes.** Three runs each, in turns, beside five other runs on one machine of 32 cores whose host took up to a tenth of its time. The share of a ramp's best rate was not measured.

| Voters lost | Version 4.0 | Now | Longest wait now |
|---|--:|--:|--:|
| Keepers 300 ms away, 9,000 voters in 20 s | 1,118; 1,309; 1,782 | 0; 0; 0 | 11 to 21 s |
| Syncs of 300 ms, 6,000 voters in 20 s | 1,378; 1,797; 1,391 | 0; 0; 0 | 15 to 19 s |

Receipts keep up with the voters after about 5 s, in which the window and the link's allowance grow. Those who are paused in those seconds have the longest waits.
