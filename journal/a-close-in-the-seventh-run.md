# What the replicas did in the seventh run of `federation`

In [that run](federation.md) the leader spent 4.5 ms on a poll, on a host that took a fifth of its time. The table is from CPU profiles of 6 to 12 and 14 to 20 s after the close, at f20543e8: the new leader's, and both live followers'.
Each sample counts once, and signatures count apart from whoever asked for them. About 7,500 polls ended in those 12 s.

| Share of the time, % | Leader | Follower | Must a signer do it? |
|---|--:|--:|---|
| Decoding, the rules, writing the state, and the hub | 13.0 | 18.5 | yes |
| Signatures in commands | 9.6 | 9.3 | yes |
| Raft, and cosigning | 4.1 | 2.8 | yes |
| Flushes, merges, syncs and blobs | 2.8 | 3.8 | yes |
| Boxes' calls | 6.8 | 0 | the leader |
| The log's streams | 1.3 | 0.6 | yes |
| **Gateways' questions about late voters** | **8.9** | **13.5** | a small part |
| Watches: hints and waking | 1.1 | 1.1 | yes |
| Watches: whole records, and sending | 6.0 | 1.5 | most of the leader's is the lab's |
| Look-ups of a poll, with its proof | 2.2 | 2.2 | |
| **Passes over the bench, and over all closing polls** | **4.7** | **6.6** | a part |
| **The sweep of blobs** | **1.7** | **2.4** | no |
| HTTP/2, TLS and limits, for all callers | 20.9 | 19.2 | by the call |
| Collecting garbage | 12.7 | 14.1 | by the byte |
| The scheduler, and all else | 4.2 | 4.5 | |
| CPU s in all | 33.2 | 23.0 | |

Writes to sockets were 3% of each, and writes and syncs of files under 3%. So small frames are not the trouble.

## Late voters

**Wrong guess: that the restarted gateway was reading who had voted.** It was dead for most of that time. The calls came from the healthy ones.
A gateway asks about 32 polls at a time. At the one that was profiled, 1,300 more were in line in both dumps, though in the second it held only some 40 requests. Its last late voter had an answer 14 to 20 s after the close, and every poll was sealed within 4.

It fed itself. A voter who waits goes on to other gateways, and each asks about them again every second. A question stayed in line after its voter had left. It then went to three replicas, and each of those first caught up with the leader, since the poll had no total yet.

| Change | Before | After |
|---|--:|--:|
| The seal proves that a turn was not taken, so one replica is enough. Calls for one question | Q | 1 |
| Once a poll has ended, nobody is asked about who has left. Calls after the answer, in a test with three slow replicas | 3 | 0 |
| A sealed poll's fates need no barrier. Barriers for one call | 1 | 0 |

These are counts from tests. By them, that row of the table falls to a third or less, with its part of HTTP/2 and garbage. No run at full size has timed it.

**A voter who came in time still has Q replicas' word.** The seal does not prove that their pass was never revoked, so one liar could have made `Revoked` into `NotCounted`. Those replicas are now asked one after another, which costs such a voter Q − 1 round trips, less the barrier's.
A voter who was both late and revoked can be told `TooLate` on a liar's word, which is true too.

Not built: **answering from the gateway's own reading of the log,** with no call. It forgets a poll's turns at the seal, and a voter who was counted needs a receipt, which it does not keep.

## Passes

- **The sweep** asked for the time once for each new blob, and with it got the time by which blobs age. That is a pass over all sealed polls without a total, under the hub's lock, for which applying waits. It was 1.4 and 2.2 points of that row, and is now made once a sweep.
- **The test for a rush** went on counting after it was certain, for 0.5 points.
- The bench, which was 2.7 and 4.0, had [already been mended](boxes-tell-members.md#the-bench-at-full-size). The look for short windows takes about 1, and was left, since it decides when a leader is replaced.

## What was left

- **The lab's own watches.** Each of its machines follows all polls with whole records, at a replica. The leader measured each record, encoded it on trial, and encoded it again. No user's wait does that any more, and we did not move the instrument in order to improve the reading.
- **The collector.** It would run half as often with another gigabyte of heap. The replicas had idle cores, so we kept the memory.
- **The killed leader** was ready 30 s after its start: 3 to read its folder, 15 to copy 23,000 entries while the close went on, and 12 to apply them. Applying while it copies would save most of the last, but changes the gate, on which the ledger's safety rests.

## 132 KB a poll on disk, where the sixth run had 104

**Wrong guess: that [merging eight flushes at a time](what-every-signer-does.md#merges) had done it.** After `BenchmarkAPollsLife` with 20,000 polls, the tables have 140.7 KB a poll with eight, 140.2 with two, and 138.0 once all are merged. That benchmark never drops raft's log.

That log is the likely cause. It is dropped only as far as the last signed snapshot, and the next is due once it is four times the size of that, or a quarter of the retention has passed. At the end of this run the snapshot was of entry 174,623 of 298,833, so two fifths of all entries were still kept, with the whole close.
The figure thus depends on when the last snapshot fell, and that part goes with the next ones. We have neither run's folders, nor the sixth's snapshots, so this is not shown to be all of the difference.
