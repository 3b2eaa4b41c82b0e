# Keys on far links

## The problem

Version 4.0 [missed two limits](workloads-of-version-4.md#a-key-takes-longer-than-its-limits-on-far-links-open) of `make test-trials`, at a round trip of 80 ms on simulated time. A lone key took 1.16 s where less is allowed, and one in a rolling restart 2.0 to 3.2 s, where 2.0 are.
That entry blamed the boxes' fetching of the committee's keys. **That was wrong:** they fetch those at the draw, and have them before any member asks. A trace of every call and dial showed this instead.

| Round trips of a lone key, at 3 of 5 | 4.0 | Now |
|---|--:|--:|
| From the request until the members have the proved draw | 6 | 6 |
| A member reads the committee's keys, and sends its dealing | 1.5 | 1.5 |
| The carrier connects to the other boxes | 2 | 0 |
| It stores the dealings. On a new connection it may send only 64 KiB until it has the other end's settings | 2 | 1 |
| To the leader, the commit, the signatures, and the reader | 3 | 3 |
| In all | 14.5 | 11.5 |

Boxes kept only the connection for shares open, and looked at that every 10 s.

In the rolling restart a node dies every 0.9 s, and the leader is often the next to go. So a key can meet three elections, of four round trips each. Its slow keys had these causes too.

- **A member that had restarted,** or had moved its watch, heard of the draw up to 0.9 s late. Each new stream waits for the replica to prove that its log extends the last one seen, and that call waited for a leader.
- **Spares were called 20 round trips after the draw,** whatever had come by then.
- **A dealing waited for its poll's last** for as long as it had taken since the draw: 0.36 to 0.5 s here. After a fault members are at different carriers, and each carrier waited in vain.
- **A store found out about a dead box** by asking it, and then about the next.

## Each change

The worst key of each run of `TestLimitsInARollingRestart`, at 5 of 7. Each row has those above it. Runs differ, since goroutines that wake at one instant run in any order.

| Change | Runs | Within 2.0 s | Worst key, s |
|---|--:|--:|---|
| None | 2 | 1 | 1.98, 2.21 |
| Both connections for work are open from the start, and dialled again as soon as one ends | 4 | 0 | 2.21 to 2.39 |
| Spares are called two round trips after the poll's last dealing was logged | 6 | 1 | 1.82 to 2.60 |
| A dealing waits at most 100 ms, and twenty times as long as its check took; and three round trips for spares | 8 | 3 | 1.80 to 2.54 |
| The proof of the log needs no leader | 8 | 7 | 1.70 to 1.92, and 2.40 |
| A box that dropped its connection is asked last until it passes a probe | 8 | 7 | 1.57 to 1.78, and 2.48 |

The first change alone takes the lone key to 0.92 s, which is what edition 4 took.

**The proof of the log.** A request may name the revision that the watch has just shown, and a replica that has reached it answers without a barrier. The stream passed one when it began, so an honest replica says no less than before.
A replica that is unfit still refuses. A lying one could always answer with an old checkpoint. A replica of 4.0 ignores the field, and waits as it did.

## What it costs

- Each box has two idle connections to each of its shard's others, where it had one, and dials a dead one every second.
- On far links, a member that is more than about five round trips behind the others now causes one or two needless dealings. They wait at the carrier, unchecked.
- Where boxes have processors to spare and members do not, a poll's dealings may take more commands. A check of 20 ms, with its wait for a processor, restores the old 500 ms.

## Not built

| | Why |
|---|---|
| The committee's keys come with the news of the draw | One round trip, or three to a box that is new to the member. But replicas would again send 130 KB to each dealer |
| Spares go after the usual seven round trips | Real links take up to twenty for TCP to get up to speed, so every spare would deal for every poll |
| A watch shows what it has before its barrier | Its first response could then no longer stand for a replica that is up to date |
