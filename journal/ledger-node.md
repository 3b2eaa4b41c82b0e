# The ledger node: where the work goes

**The problem.** In a rush the ledger gets 1,800 dealings (950 MB, 8 ms each to verify) within seconds, and later
1,800 shares within one. Meanwhile every voter waits on a small entry. The earlier prototype lost its leader when
dealings went through the consensus log, and measured 35 µs of server time for each message to each watcher.

## Decisions

**The replica that takes a write verifies it, and nobody else does.** Replicas may not lie, so a second check buys
nothing. Sending everything to the leader was the alternative: the same CPU in all, but on one machine, and behind one
network link. It was not built.

**The apply loop only adds.** It sums key parts (13 KB) and batch sums (13 KB). The members' slices are 400 KB a
job and would be rewritten with each of six dealings, so they are not state at all: they are derived from the
dealings on demand and cached. Each replica does that a minute before the close, with the share verifiers.

**Verifying and storing overlap**, so a share waits for the longer of the two. The price is that a bad proof lies on
three disks for ten minutes. An operator gets that credit once for each process.

**A refusal waits for a quorum; an acceptance does not.** The log judges an accepted write again anyway. Two traps
showed up on paper. The replica's estimate of ledger time can say "expired" while a copy with an earlier stamp is
about to commit, so a write is refused only if it also would be at the last entry's time. And the rules run a moment
ahead of the database, so a retried batch could be called a second vote and its first acceptance not be found;
the check therefore waits until what it saw is readable.

**Watchers hold sets, not queues.** A queue for each of 3,000 watchers needs a rule for when it is full, and the only safe
rule is to keep each job's latest record. That is a set. Resuming needs no history either: open jobs carry their
revision, and final ones are indexed by it.

**Heartbeats are passed on to every replica, not only the leader.** It is 32 bytes for each, once a second, and a new
leader needs no more than a short grace. Logging them would be 500 entries a second at 5,000 operators.

**Proofs are under the checkpoint that ends with their last leaf.** With a shared log key and Ed25519 that makes a receipt
the same bytes everywhere, with no stored checkpoints. One costs about 115 µs (a profile of the benchmark's leader).

## What the benchmark said

`BenchmarkCertificatesAmongDealings`, one run in each row. The machine was shared, at a load average of 30 to 120, so
the waits are noisy; the bytes are not. All three used the portable arithmetic.

| | Certificate p50 / p99 | Peak memory | Written by a replica | 1,800 dealings at once |
|---|---|---|---|---|
| First version | 3.0 / 28 ms | 1,473 MB | 4.9 GB | 2.5 s |
| The same, while profiled | 4.1 / **53 ms** | 1,426 MB | 5.2 GB | 2.4 s |
| With the three changes below | 2.8 / 15 ms | 1,070 MB | 3.4 GB | 1.8 s |

`BenchmarkClose` ran only on the first version: the last watcher had its total after 366 ms, and the last proof was
fetched after 661 ms, for 10 CPU-seconds in all three replicas. Its peak memory, in the burst of dealings, was
**1,585 MB**, which is over the goal.

1. **Large requests take turns before they are read.** The first version charged each body as it arrived and
   refused it when the budget ran out. It passed this benchmark, and collapsed in the first real rush: thousands of
   dealings were read side by side, refused a third of the way in, and sent again. My wrong guess was that a request
   which fails frees enough room for the others to finish. The benchmark hid it, probably because its replicas did not have
   to share the processors with 2,000 operators.
2. **The map of who has voted is stored in chunks of 256 bytes.** It was 6 KB of the 22 KB that each batch
   rewrote, and would have been 128 KB in the largest poll.
3. **Log entries get Pebble files of their own.** Each flush made a file that spanned the consensus log and all of the
   state, so compaction kept rewriting entries that were about to be deleted.

The changes were measured together, not one by one. Of the 3.4 GB, 0.95 is the dealings and 0.42 the batches themselves.
The running sum and the job's record are still rewritten for each batch. Writing them only now and then would
save about 0.5 GB here, but a restart would have to replay part of the log, so it was left.

On the leader, the six signatures of each certificate are the largest cost, at 21% of its CPU; system calls are 17%.

## Can the fault test fail?

With the quorum check taken out of `GetAccount` alone, Porcupine rejects the history of `TestProcessesUnderFaults`.
`TestTheBankModelCanFail` holds the model to four histories that it must reject.

## Why version 3 verifies few proofs

The pool runs shares first, then dealings and anchors, which never take more than three quarters of the
processors. A poll needs only t dealings and t shares, so a replica lets in no more than are still missing; the
rest wait, and are usually refused as `TooLate` unverified. An operator that has sent a bad proof keeps nobody
waiting, and its attachments are stored only after they are verified.

## Splitting the node

By version 3.1 one type, `node`, had 172 methods that all shared its 46 fields, in a package of 7,071 lines. Two concerns needed little of it.

- **`ceremony`** founds, joins a handover and resets. It used no running replica, but shared file names and helpers with one. A plain move would have had the running replica import the ceremonies, so those became `home.Home`, which both use.
- **`reads`** answers questions. It has the caches and the latest checkpoint, and knows the replica by four methods. `cost` charges callers for both it and the node.

That leaves 133 methods and 4,912 lines. Watches stay with the node, since a stream reports its load, its gate and its peers' addresses. `net/verify` and `protocol/turnstile` moved below the nodes, so that boxes can use them.
