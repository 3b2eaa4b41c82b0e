# Blobs: segment files, pushed in batches

## The problem

1,800 share proofs of 100 KB arrive within half a second, and each must be durable on a majority before
its entry is proposed. In the earlier prototype, 1,800 dealings sent through the log in 3 s cost the leader
its place and failed 97% of writes; kept out of the log they did no harm.

## Options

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

    go test ./internal/replica -run xxx -bench 'ShareProofs|Dealings' -benchtime 1x

That is 2 ms of CPU for a share proof, over three replicas and with its entry. The profile is flat: a third
is system calls (socket writes 11%, file writes 9%, fsync 5%, socket reads 5%), 13% is Go's scheduler, 8%
copying, 4% AES and 3% SHA-256. What is left to gain is in sending fewer bytes at that moment: pushing to f
peers and leaving the rest to repair would put off up to a third of the blob's share. We did not try it.
