# How a box keeps ballots

A receipt says that Q boxes have synced a ballot, and the tally now needs those bytes. A box must write 34 KB values at near its disk's speed, of thousands of polls at once, and keep hundreds of millions.
They have three lifetimes: 10 s if not taken, the poll's if fetched, and the retention's if signed for. Which it will be is not known when they are written.

## Options

`go test -run - -bench Designs -benchtime 12800x ./internal/node/box/store`, once, on three cores of an AMD EPYC whose other cores and disk were busy. Trust the ratios, and the bytes.
Each cell is for groups of 1, 8 and 64 ballots to a sync, spread over 300 polls.

| Design | MB/s | CPU, µs a ballot | Written, KB a ballot |
|---|--:|--:|--:|
| One plain file, with no checksum or index: the roofline | 63; 326; 521 | 280; 68; 48 | 38.1; 34.5; 34.1 |
| **Segments, and an index that is not synced** | 51; 237; 438 | 383; 111; 71 | 38.8; 35.3; 34.8 |
| All in Pebble | 49; 119; 131 | 624; 322; 350 | 159; 111; 99 |
| Pebble, with values in blob files | 42; 150; 115 | 405; 188; 296 | 73; 69; 67 |
| A file for each poll | 33; 38; 41 | 407; 440; 405 | 38.1; 38.2; 38.0 |

Only the segments' figures include looking for a copy and recording the log's rows. Pebble writes each byte at least twice, and more as it grows. A file for each poll makes deleting trivial, but cannot share a sync.

Not built:

- **An index in memory,** as operators have for their pieces. A month at 15 million a day would take some 50 GB, and each start would read it all.
- **Punching holes** in place of moving the survivors. It needs Linux, and no file system in memory could test it. Moving a segment only once it is half dead writes no more than has been freed.
- **Running sums on disk.** They would be one more thing to keep in step with the log. A box adds them up again after a start.

`-bench Million` stores a million ballots: the Go heap then has 1 MiB beside Pebble's 48, the index takes 253 MiB of disk, and it opens in 56 ms after a clean stop. The index then costs 56 µs a ballot, which is more than I had guessed, and is the next thing to shrink.

## What a shard costs

`go test -run - -bench Shard -benchtime 1x ./internal/node/box` runs real processes at 2 of 3, on the same three cores, for 6 to 10 s. A warm check of one ballot took 245 to 365 µs in these runs.

| Load | A box that signs, µs a ballot | The third | All three | Least | Written, KB |
|---|--:|--:|--:|--:|--:|
| 100 a second, one to a store, 50 polls | 2,440 | 390 | 5,280 | 1,300 | 88 |
| 175 a second, five to a store, 50 polls | 1,050 | 265 | 2,360; 2,380 | 1,000 | 82 |
| 1,000 a second, 50 to a store, one poll | 660 to 710 | 190 to 210 | 1,540; 1,560; 1,610 | 900 | 82 |

The least is reasoned: two warm checks, the plain file's writes, and the receiving end of TLS. The least that can be written is 79 KB.
In the busy poll, checking is half of a signing box's time; the sums take 8%, and writing 8%. A store costs about 1.7 ms whatever its size, with its sync and the leaf and checkpoint that follow. So how long gateways gather matters more than anything in the box.
**That misses the target:** the boxes alone take the 1.6 ms that was meant for all the nodes.

With 6,000 ballots, the total was in the log 18 ms after the seal, in the one run that waited for it.

## Decisions

- **Sums were made from the disk, 64 rows at a time,** [until version 4](boxes-from-memory.md). The check has each ciphertext in hand, but must not add it before the log takes it. Reading it back costs 50 µs, keeps nothing in memory meanwhile, and is the same code for a fetched ballot and after a restart.
  A poll of under 64 rows has no sums at all, so 20,000 quiet polls cost nothing. Reusing one buffer took that from 62 µs, in one profile each; the whole did not move beyond the noise.
- **A record that fails its checksum is kept until it is replaced.** The fault may pass, and it may be the last copy.
- **The reserve is a tenth of the disk, but at most 16 GiB.** A tenth alone would refuse every ballot of a demo on a laptop with 90 GB free.
- **An inner box's folder is beside the replica's, and not in it,** since the runbook has keepers delete and replace that one.

## Wrong guesses

- I meant recovery to index whatever it could read. But after a failed sync Linux still serves the bytes from its cache, marked clean. The box would then sign for a copy without writing it, and lose it at the next power cut. Recovery now writes the last group again. `TestAFailedWriteStopsTheStore` fails without that.
- A ballot was first charged to the gateway that stored it first. Another could then renew it for ever, and keep that one's quota used up. The charge now moves with the expiry.
- A fetch first asked each box once. With one box silent and the other restarting, it waited out its whole deadline.

## Not done

No run had distance, a real power cut, or more than a million ballots. A start after a crash was not timed. A new box reads the log from its first leaf, and one whose log is lost in a reset stays stopped.
