# Checking dealings and shares at a box

Until edition 5 every replica checked and kept each poll's dealings and shares, so more machines closed no more polls. Now Q boxes of the poll's shard do, in package `box/holder`.
A replica reads all that a check takes from its own state. A box has only the cosigned log, and must get the rest without making the replicas the limit again.

## What a box knows

| Option | Verdict |
|---|---|
| Store each open poll's milestones in the box's index | Not built. It spares the calls after a restart, but polls that a box of 3.1 had read would still need them, and so does adding up a total |
| **The follower's records, fetched with proofs from Q replicas after a restart** | **Chosen.** Pieces that the log has taken are in the store already. A restart costs one call to each replica for each open poll |

The follower used to keep every shard's open polls. It now keeps the box's own, and fetches any other that it is asked about.

- **Epoch keys** are read when the draw is, up to 32 in a call, and cached.
- **A total** is the box's own if its digest is the logged one. Otherwise it takes one call, since no call gives several totals that are not blobs.
- **Anchors,** which only version 2 has, are in no leaf. Believing the hash in the share was my first plan, since the rules compare it anyway. But a member could then name a blob that does not exist, and the wait for it would make the shard seem behind. So a box takes the word of Q replicas, once for each poll.
- **Dealings** come from the disk, the other boxes, or for older and locked polls the replicas. A box gives out by hash only what a leaf names, or it and a replica could ask each other without end.

In a run of 300 polls on 100 operators, of which 248 got a key, one box made 28 such calls in all.

## Behind

Nobody is blamed while a shard's words say that it is behind, so no member may be able to cause that. A box is behind if a check or a sync has taken 2 s, if it has just failed to get what a check needs, or if its disk would refuse work.
**A piece that waits for its leaf does not count,** since anybody can send a share early. When such a wait runs out, and at each empty call, the box asks Q replicas for their checkpoints. It is behind if it then takes 2 s to read that far.

## A seat's two pieces

A seat may have two attachments with live words. By itself that would let a carrier shut a member out, by renewing two of its old dealings for ever. So once a third has been refused, the oldest is renewed no more.

## What it costs

`BenchmarkPoll`, for 6 of 10 at the standard profile, on one core of a crowded virtual machine (AMD EPYC), without disk or sockets. One run of 60 each:

| At one box | ms a poll | |
|---|--:|---|
| Six dealings | 12.1 | |
| Ten members' slices | 0.9 | only at the box that they ask |
| Adding up the dealings, before the close | 0.7 | |
| Six shares | 1.8 | 0.3 each, of which 70% is the proof |

On real processes (100 polls, four boxes at 3 of 4, all nodes on three cores, one run) the four boxes together took 25 ms a poll at the close, and 171 ms until the key.
That is about 1 ms for each copy of a share, where the study's model spent 0.6 on another machine. Proofs were a fifth of the first figure and 30% of the second. Most of the rest is HTTP/2, TLS, copying and the disk, so a faster check would gain little.

**Memory.** With 2,500 open polls, which is one shard of eight among 20,000, the heap levelled off at 295 MiB once all were prepared. That is the caches' bound, and leaves out epoch keys, since those polls shared a committee.
Preparing took 1.2 ms a poll, and loading one again took 0.7 ms, mostly from the scratch file. A box's documented memory rose from 1 to 2 GiB.

## What went wrong

- **Overload fed on itself.** On three cores, version 3.1 completed 300 polls of 300, and the first build of edition 5 completed 98. Members sent each piece to more boxes after 3 s, so one box carried 3,170 shares where its part was 370.
  The carriers then raced, and each share that came too late had its whole batch refused and sent again. A box now checks such a share all the same, and keeps the sound pieces of a store that it refuses. The larger cure was in the carrier, and this part's own gain was not measured.
  With both, at c26d92e5, 248 completed. The close drained, but 48 polls got no key in time, so that run lost to 3.1 ([what followed](keys-under-overload.md)): 696 ms of CPU a poll against 594, once each on a crowded machine. It has 100 operators, four replicas and one shard apart, and its polls are requested over 23 s and close at 60 s.
  Signing for a late piece *unchecked* would be cheaper still. But it is late only in this history, so replicas that fork could then have a false one taken.
- **A poll that closed before edition 3** was never carried, so the store did not list it, and no box would take its shares. Only the recorded networks of version 2 showed that, in `TestASlowUpgradeFailsNoPoll`.
- **A box refused the slices of an ended poll** whose dealings it had not signed for. With one signer down, Q boxes could then not agree for a quick audit. It now fetches them.
- **Dealings were read inside a processor's slot,** which was harmless while they came from the same disk. I moved that to a `sched.Room`, which turned out not to count tasks under 32 MiB. So 2,500 unprepared polls could have read 5 GB at once. A semaphore bounds them now.
