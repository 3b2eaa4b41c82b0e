# What the soak's heaps held

**The problem.** [The soak](version-1-performance.md#the-soaks) had failed once on the operators' live heap and once on the replicas', and nobody could say why a
replica held 140 MB beyond its caches at the toy profile, or a gateway 93 MB. **Replicas and gateways are now explained, and hold less. Four soaks
[since](last-check.md#the-third-check-at-bef39fc) all levelled off, but two of them lost ballots that were owed a receipt.**

We played seed 511493958 with `GODEBUG=memprofilerate=32768`, and took every node's heap profile each three minutes. That run, of the old code, passed.

## Replicas

| MB, mean of three, at minute | 9 | 12 | 15 | 18 | 21 | 27 | Now, at 27 |
|---|--:|--:|--:|--:|--:|--:|--:|
| small blobs, anchors and the 8 MiB write buffer | 109 | 116 | 113 | 116 | 116 | 115 | 25 |
| **the consensus log's newest entries** | **10** | **19** | **28** | **29** | **30** | **29** | 4.6 |
| slices (were reported) | 18 | 24 | 26 | 25 | 22 | 27 | 6.0 |
| the database (was reported) | 75 | 75 | 77 | 77 | 80 | 79 | 78 |
| all | 243 | 267 | 285 | 283 | 282 | 296 | 141 |

- **The rise was the log's cache.** It kept 32 MiB of entries, even those that had been compacted away and could never be read. At 28 KB a poll it was full
  nine minutes after a restart, which can be the soak's 15th. The floor of the second third is read from the 13th, so the verdict hung on when the last restart came.
  Compacted entries now leave at once. With a long retention the cache still fills, to its limit.
- **The 140 MB were mostly the cache of small blobs**, which no metric showed. Like slices and anchors, they stayed five minutes after their last use.
  They now stay 30 s, as does all that was worked out for a job that has ended.
- **Operators that had left stayed for good.** The soak has none. Only a `Register` or a `Leave` depends on such a record, so the ledger now reads it from the disk
  and hands it to the rules with the command. No answer and no stored byte changes, so the rules keep their edition.

Both caches now have metrics. The soak's gauge then subtracted every reported cache, so **that made it more lenient**, and it has since been told which to subtract; the lab's table gives the rise both ways.
They hold about 19 MB, and with them the floor wanders by 2 MB or so.

## Gateways

67 of the 93 MB are the ballast, which nothing touches and which costs no real memory. About 10 were the lanes of polls that had closed five to ten minutes before;
they now go after 30 s. And 8 were buffers and header tables of HTTP/2 connections, which grow to the largest frame that each has carried. In the soak that
took nine minutes. Frames are now 32 KiB and not 128, and the table of sent headers 1 KiB and not 4; those 8 MB are 4.

## Operators

Profiles show no leak, before or after: 4.4, 4.6, 4.2, 4.2, 4.8 and 4.2 MB from the 12th minute to the 27th, against 5.3 to 5.8 before. Two things were held too long.
A closed job's key stayed for two minutes. And while an operator held an anchor, it kept all scratch memory, a dealing's too. A warmed share now has pools of its own,
which hold 1.1 MB at the standard profile, where a dealing and an anchor used to add 5.4.

**Yet the gauge rose by 2,159, 2,601, 4,814 and 794 bytes a poll**, against 4,096 allowed. The limit is 0.41 MB in all. What we found:

- **The gauge counts its own garbage.** It asks for a heap profile to force a collection, and reads the heap after that profile has been written. Asking and reading
  allocate about 1.8 MB in a new operator, 2.4 MB in one five minutes old and 3.0 MB at 24 minutes, because the runtime has sampled more stacks.
  That is about 2,000 bytes a poll.
- **A floor is a rare reading**, 2.5 MB under the median. Over the operators of one run, the rise has a standard error of 1,100 to 1,550 bytes a poll.
- The failing seed gives operators 9% more seats in the last third than in the second.

These could account for the failure, but that run was not profiled, and the old code's run above did not rise at all. The gauge now reads the runtime's `/gc/heap/live:bytes`, after two
collections, which removes the first (deb3845, [checked](changed-tests.md) by somebody else). Its limits are the same.

## The receipt

In seed 506240410, a ballot for poll 2117 was sent 0.35 s before all replicas were paused for 7.9 s, and the poll's close fell in the pause. It was refused as `TooLate`.
The checker owed it a receipt, since a little under 5 s of the pause lay before the close. It came 35 ms after another ballot of its poll, so we think that it was waiting out
the gateway's 500 ms between batches. That rule is older than these changes. We stopped spacing batches in light traffic, and **the seed lost that ballot again**:
the traffic then was not light enough, or the committee counted as slow. [The spacing has been changed again](owed-receipts.md#a-ballot-that-waited) since.

## The disk

Seed 728157794 had level heaps and broke no promise, but the floor of a replica's folders went from 319 to 419 MB: 139 KiB a poll, against 100 allowed and 43 to 65
in the other runs. One replica's folders went from 492 MB to 284 in the last minutes, so some of that was waiting to be freed. We first suspected blobs that
a skipped sweep had left. Sizing the folders by kind of file every 20 s, at three times the soak's rate, showed another cause: one replica's write-ahead logs
grew steadily to 153 MB in five files, while its peers' stayed at 61 MB in two. Pebble keeps up to five old logs to write over. A replica that starts can
fill that pool with the tiny logs of its first memtables, and each then grows to 32 MB in its turn, which at the soak's rate we reckon takes about twenty minutes. The run that failed had not been sized so.

| Option | |
|---|---|
| memtables of half the size | halves the growth, and also the room for a burst; not built |
| fewer memtables, and so a smaller pool | writes stall sooner; not built |
| **delete old logs** | an `fdatasync` of 13 KB that lengthens a file took 0.57 ms here, and one that writes over it 0.2 |

With that, four soaks kept at most 30 MB of such logs, and rose by at most 73 KiB a poll; seed 728157794 was among them.

### What that cost

[The ledger's benchmark](../docs/ledger.md) then gave a p99 of 28, 204 and 56 ms, where it had given 21, 41 and 71 on another day. So we ran the choices in turn on a quiet machine of 8 cores: `BenchmarkCommands` of
`internal/node/ledger/replica`, 1,500 commands of 14 KB a second. The medians were all 0.8 to 1.0 ms. We had judged the price by one small fsync, which was the wrong measure: it is in the tail.

| Old logs | p99, ms | Kept on disk |
|---|---|---|
| Pebble keeps five | 3.0, 4.6, 5.0, 4.5; 3.8, 3.8, 4.2 | up to 160 MB |
| **all are deleted** (5b1e500) | 11.4, 13.2, 11.9, 15.5; 13.6, 11.5, 12.4 | none |
| one is kept, while logs fill within 30 s (dc92a50) | 2.7, 2.9, 4.7 | 32 MB under load, and none when quiet |

We took the third, and **took it out again within the hour**. We had reasoned that old records do no harm, since each carries its log's number. A reviewer read Pebble's reader, and found that it also
accepts records of an older format, which carry none. Our commands hold strangers' bytes. With such a record planted in old commands, a key that nobody had written appeared after 2 of 62 crashes, and after none
without reuse. Pebble's own reuse has the same hole, so every build before 5b1e500 had it. It was shown at the store, not through the API.

So all old logs are deleted, and we pay the 8 ms. Filling the spare with zeros first should be safe, but doubles what the log writes; we did not try it.

## What it cost

With AVX-512 off, on an 8-core virtual machine, old and new code side by side:

| CPU, before → after | |
|---|---|
| one message of 150 KiB over loopback, both ends; median of 15, in turn | 509 → 649 µs |
| one of 1,200 KiB | 2,935 → 3,438 µs |
| all nodes, `rush` cut to 200 operators and 30 polls; one run | 62.2 → 63.1 s |
| all nodes, 3,762 ballots in 8 polls; two runs | 34.4 → 34.8 s, 29.7 → 30.0 s |

So smaller frames cost 0.4 to 0.9 ns a byte, and all the changes together about 1%. We kept them because a connection then keeps 234 KB, not 620. On a shared machine,
before the frames were changed, `BenchmarkFinishWarmedShare` took 0.86 ms before and 0.89 after (medians of five, which ranged from 0.6 to 1.3), and the operators' CPU in
the cut `rush` was the same within 0.5% in three runs.

## Wrong guesses

- That the replicas' rise was the caches of ended jobs. With only those mended, the floor still climbed from 38 to 68 MB between the 9th minute and the 17th.
- That kept scratch memory was what moved the operators' floor. It is smaller now, and the floor moves as much.
