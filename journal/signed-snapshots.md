# Signed snapshots

## The problem

A snapshot was its source's live keys, taken on trust. The log's root does not cover balances or running sums, so one liar could hand a returning replica any state,
and the two could then cosign what followed from it. It also came in one piece, with 78 MB of memory for each GB (a prototype's figure), while the peers' logs moved on.

## Options

These were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Ask k replicas for the digest when a snapshot is wanted | free until then, but a laggard could not catch up from the only other replica, nor a network from one copy |
| The rules log a hash of their state, as first designed | every field that anybody adds to the rules must be remembered in that hash, and what the rules do not hold, such as retention's cursor, is not covered |
| A multiset hash, kept up as keys change | a read of each old value on the applying goroutine, which is the ledger's bottleneck |
| Keep a Pebble checkpoint as the signed state | copies the write-ahead log while applying waits |
| Hash all the keys, at ever longer intervals | three times the history on disk, and a log that grows with it |
| **Hash all the keys but history, into a file, in the background** | chosen |

## Where it differs from the design

- **The digest is not a leaf of the log.** Replicas sign it directly: the network, the entry's index, the size and the SHA-256. So the replica needs nothing of the
  rules or of cosigning, and a new table is covered by default. The price is that all replicas' keys must be equal to the byte, which a test holds.
  If they ever are not, nothing is signed, the logs grow, and an alert fires. The digest covers a raft term, but no client sees it.
- **The leader picks the savepoints**, so that the interval can follow the size of the state. One that picks none lets the logs grow, which is no worse than stopping.
- **No consistency proof from the asker's floor.** An honest signer computed the state from checked commands, so it is a true state of *some* log.
  If that is a fork, the asker's floor keeps it from signing. Its own history must be a prefix too, or the root fails.
- **History comes first, not afterwards.** A replica that opened without it would have to say "I don't know" wherever it now says "not found", and could not check
  its own floor. Instead leaves gather in a staging database that outlives the attempt, and a replica is sent only those that it lacks. A long copy then needs no log to be
  held: it is followed by a short one. The price is that the replica does not vote meanwhile.

The receiver makes the indexes again by running applying's own code on the leaves, once their root is right.

## Measured

On two cores of a crowded machine, making and receiving batches' leaves of ten ballots each in one process, without the network:

| Leaves | Time | Peak memory |
|--:|--:|--:|
| 265 MiB | 12 s | 164 MB |
| 1,061 MiB | 53 s | 199 MB |

The `disks` workload with `--log-mib 1` passed: five replicas, four snapshots installed, and no dispute. That was before history could resume.

The state that is hashed includes finished polls' records, keys and totals, so it still grows, by some tens of KB a poll. The cost of savepoints under
a full day's load was not measured. By the rule of four, it is at most a quarter more bytes written than the log itself.
