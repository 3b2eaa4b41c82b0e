# Blobs: segment files, pushed in batches

## The problem

1,800 share proofs of 100 KB arrive within half a second, and each must be durable on a majority before
its entry is proposed. In the earlier prototype, 1,800 dealings sent through the log in 3 s cost the leader
its place and failed 97% of writes; kept out of the log they did no harm.

## Options

This section and the next describe the first version. [Bursts](#bursts-a-majority-first-and-direct-writes) has what changed.

Only the last was built; the others were set aside by argument.

| Where | Against it |
|---|---|
| In Pebble | written to its log, again at each flush, and again at each compaction; and stalls the raft log |
| A file each | a create, an fsync and a folder's fsync for every blob |
| Segments, with the index rebuilt by scanning | one fsync, but memory and start-up follow the history |
| **Segments, with the index in Pebble** | two fsyncs in a row, though shared by all that arrived together |

A push carries all the blobs that were waiting, up to 2 MiB, with eight in flight to each peer. It is a
plain HTTP/2 body, so a blob is never copied into a message. The receiver does not hash it again, and
local reads check a CRC. A peer that stalls holds up nothing, and has at most 64 MiB of finished blobs
queued for it; it fetches what was dropped.

Entries were first going to list the blobs they name. References counted in the replicated state do more:
a snapshot carries them, and a refused write leaves none. The gate simply copies all that its peers hold.
Collection counts sweeps and reads no wall clock, since a clock that jumped an hour would otherwise delete
blobs that were just about to be named.

## Measured

Three replicas in one process, TLS on loopback, one disk, on a 32-core machine that others were loading
(load average 150 to 240). Times run from the call to PutBlob until the entry that keeps the blob is applied.

| Burst | p50 | p99 | CPU, all three | Peak memory, all three |
|---|---|---|---|---|
| 1,800 of 100 KB in 0.5 s (three runs) | 13-21 ms | 47-56 ms | 3.5-4.0 s | 111 MB |
| 1,800 of 530 KB in 3 s (two runs) | 9-10 ms | 45-52 ms | 19 s | 462 MB |
| with it, 1,500 commands a second of 14 KB | 3.4-3.7 ms | 19-22 ms | (included) | (included) |

There was no election.

    go test ./internal/node/ledger/replica -run xxx -bench 'ShareProofs|Dealings' -benchtime 1x

That is 2 ms of CPU for a share proof, over three replicas and with its entry. The profile is flat: a third
is system calls (socket writes 11%, file writes 9%, fsync 5%, socket reads 5%), 13% is Go's scheduler, 8%
copying, 4% AES and 3% SHA-256. What is left to gain is in sending fewer bytes at that moment: pushing to f
peers and leaving the rest to repair would put off up to a third of the blob's share. That came next.

## Bursts: a majority first, and direct writes

Three changes, in 341f4b7 and 17fec42. We have no figures for them one by one, but for the writes.

- **A majority first.** A blob is offered to every peer, and those with a push to spare take it. In a burst only f may, so three replicas
  move and write two copies and not three while somebody is waiting. Under a light load all may, which leaves little to repair.
  A peer is sent only what it keeps up with, so the queue of 64 MiB went. A push that takes thrice as long as the quickest peer's usually do,
  within 30 to 250 ms, is offered to another: a fixed time would send everything twice just when all peers are busy.
- **Direct writes, in groups.** A burst is far larger than what will be read again soon, and finding fresh pages for it can cost more than
  the disk does. Three writers of 180 MB each, side by side, took 750 ms through the page cache and 370 ms past it. Blobs are padded to
  4 KiB on every platform, so there is one format, and are written up to 2 MiB at a time, since the log's fsyncs wait behind them. The fsync stays.
- **Paced repair.** The copies that were put off are fetched afterwards. A round gives way to a burst for up to 10 s, and keeps to 48 MiB a
  second, which leaves most of a disk to the log.

The price is that after a burst its blobs are on a bare majority until repair catches up. That is all that was ever promised, and the gate
copies every blob from its peers before a replica with a lost disk counts again.

## Copying to a blank replica

`deploy.TestRunbook` failed because two blank replicas took about 6 s to copy the blobs of a hundred toy polls, while the ledger had had a leader for 5 of them. We first
suspected the gateways' back-off, and a timeline showed that to be wrong. Six copies of the test on 16 busy cores failed six times of six.

Every peer was asked for its list at once, 16 blobs at a time, and a lock on each hash kept a blob from being fetched twice. But the lists are the same and
sorted, so all four peers' workers queued for the same 16 hashes, and each 16 waited for two fsyncs. Now a worker claims a hash, and the others pass on.

| Six tests at once, two blank replicas in each | The copy | The unchanged test |
|---|---|---|
| a lock on each hash, 16 to a peer | 7.0 to 7.6 s | failed 6 of 6 |
| the same, with its folders in memory | 2.0 and 2.2 s (one test's) | passed 6 of 6 |
| claims, 48 to a peer | 0.9 to 1.9 s | passed 6 of 6 |

Passing on has a price: if the claimed copy turns out to be damaged, nobody else will fetch that blob. At first the claimer then asked the other peers itself (1531f0d).
A reviewer saw that a peer which was still writing the blob could deny it, and then list it while it was still claimed. So after any miss, the peers are now gone through again, one at a time.
We did not try leaving all the syncing to the end, which would need another bound on the memory for claims.

## How version 3 spreads and repairs blobs

Keys, dealings, anchors and share proofs are blobs, named by SHA-256. A blob is durable on a majority before an
entry names it. It is offered to all peers, over connections apart from raft's, and those that are free take it. In a
burst, which is more than 16 MiB a second for long enough to get 4 MiB ahead, only as many may as make a majority. If a
push fails or is overdue, after 30 to 250 ms, one more peer may take it. A write waits for peers that are slow, within its
own 30 s, but gives up after 10 s if too many of them are failing.

A replica names each blob that it is sent by hashing it. A push may carry a question for each blob, which is how attestations are
collected: the response's header says that the blobs are durable, and the answers follow one by one. Another peer is asked in place of one that
declines, answers falsely, or has not answered after 2 s. A share is put to one spare peer from the start.

Blobs are appended to a segment file, up to 2 MiB at a time and past the page cache where the file system allows, with one fsync
for all that was written meanwhile. Only a 20-byte location goes into Pebble, and each blob
has a header from which that can be found again.

The replicated state counts references to each blob. Applying an entry never waits for one: a replica
fetches what it lacks a second or two later, and meanwhile serves it from a peer. That repair gives way to a burst for up to
10 s a round, and keeps to 48 MiB a second, so for a while after a burst a blob is on a bare majority. A copy that fails its
checksum, when it is read or scrubbed, is fetched again. A blob with no reference
at any sweep (they are ten minutes apart, or less with a short retention) is dropped once the log's time has passed the expiry of any write that it was attested for, and segments that are half dead are rewritten.
