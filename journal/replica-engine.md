# Driving raft: a core with no I/O, and our own election timer

## The problem

The earlier prototype chose etcd's raft over Pebble, and left three things open. Its glue wrote to disk
inside the raft loop, and lost its leader under a burst. It simulated a *model* of the gate, not the
code. And it had no snapshots.

## What we built

All decisions about the log are in `replica/core`: events in, an `Output` of work out. Raft runs with
asynchronous storage, so one goroutine syncs, one applies, and the loop waits for neither. Whatever
comes up during one fsync shares the next. The simulation drives the same `Node`.

**Elections.** Raft draws its timeout from `crypto/rand`, which no seed replays. We could have forked it,
or swapped the global reader in tests, which rules out parallel seeds. Instead only a leader is ever
ticked; followers call `ForgetLeader` and `Campaign` from a timer of ours. That turned out to buy more
than replay. The timer counts at most 30 ms for any one step, so a follower that was starved does not
blame its leader. Followers campaign in turn, 120 ms apart, so votes rarely split. And a closed
connection skips the wait, so we could double the prototype's 400 ms timeout and still replace a killed
leader sooner. In simulated time, with one-way delays of up to 40 ms, a write proposed as the leader
stops commits within 0.8 s of a kill and 1.5 s of a pause (`TestFailover`).

**At most once.** The first plan was to send a proposal again after any election, since the rules drop
repeats. But a *refused* write leaves no record: the caller could be told "unfunded", and the repeat could
succeed a moment later. A table of proposal ids in the replicated state would have needed expiry. Binding
each attempt to a term needs no state, and costs a round trip after an election.

**Snapshots.** Installing one through raft means ordering it against writes and applies in flight. The
gate needs to install them with raft stopped anyway, so a lagging follower stops raft and uses that same
path. It cannot vote while it copies; if the source dies, the copy fails and it reopens.

**Disk errors.** Pebble retries some failed writes for ever and panics on others. We wrap its file system
so that it never sees one: the failing goroutine is parked, and `Run` returns the error.

## Measured

Three replicas in one process, TLS on loopback, on a 32-core machine that others were loading (load
average 150 to 240), one run: 1,500 commands a second of 14 KB for 20 s, proposed on all three.
p50 1.1 ms, p99 9.4 ms, no election, 456 MB peak for all three together, and 2.9 cores.

    go test ./internal/node/ledger/replica -run xxx -bench Commands -benchtime 1x

## What we got wrong

- We assumed that cancelling an HTTP/2 request ends it. It does not while net/http is blocked writing,
  which is exactly the case of a paused peer. Sessions now close their sockets.
- Our snapshot notices left out the list of voters, as it never changes. Raft silently ignores those.
