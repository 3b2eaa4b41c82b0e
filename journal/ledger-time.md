# Ledger time, and how an outage shows

## The problem

Deadlines fail jobs and move money, so one wrong clock must move nothing, even the leader's, and even
when only two of three replicas are up. These options were weighed by argument and in the simulation.

| Option | Fails when |
|---|---|
| The leader's clock, never backwards | it jumps an hour forward: every open job expires, and time then stands still for an hour |
| The median of the clocks heard | two are heard: either choice is wrong for one direction of jump |
| The earlier of two | one jumps back: jobs are held open |
| **Run on the monotonic clock; move only where a majority agrees** | chosen |

The rule is one line: clamp the offset between the majority-th latest and the majority-th earliest
reading. It is the median when all are heard, and does nothing when two disagree.

A reading is an interval, from a ping and its answer. A timestamp on each heartbeat would have been
simpler, but one that sat in a paused peer's queue looks like a slow clock, and with one really slow clock
that makes a majority. If our own clock lies within the interval we take the two as equal; otherwise
ledger time would trail every correct clock by the network's delay.

A starting replica begins from the last stamp it applied, and not from its own clock, which may be the
wrong one. Its errors are then on the side of being late, and last only until it hears a third clock. The
gate pings with every poll, so that has nearly always happened before it opens.

## Outages

The rules must tell "the members were silent" from "the ledger was down". A flag set by each new leader
misses the case in which both followers pause and the same leader carries on. A gap between stamps covers
that, is the same on every replica, and needs no new state. It needs two things of the leader: a tick every
250 ms, and to *stop* stamping when nothing has committed for 500 ms. Without the second, a leader that is
cut off fills the gap with ticks that commit later, and deadlines pass inside an outage that leaves no trace.
We first meant to freeze the stamp instead, but that would date a late ballot before the close.

The price is four small synced entries a second on an idle ledger. An outage of under a second is not
reported, and the start of a longer one can be reported up to half a second late.

`TestOneWrongClockMovesNothing`, `TestOutagesAreMarked` and `TestDeadlinesFireWithNoTraffic` in
`internal/node/ledger/replica/core` check these in simulated time.

## When version 3's leader stops stamping

Nor does it stamp anything while fewer than Q replicas are through the gate and answering, for nothing could be cosigned. One whose
log or floor has been syncing for a second says so, and does not count. Nor does one that takes longer than that to apply what it had when its gate opened, or that is two seconds behind in
applying, and if it leads it hands over. So the ledger waits for a slow signer that it needs. While some poll's members have under 6 s for their part, a leader that is not starved bears with only two thirds of a second of that lag. The leader then appends only the gate's markers, which have no stamp. After 1.5 s of that,
if another replica says that it hears enough signers, the leader hands over to it. Otherwise it stays, and an outage of any length adds nothing to the log.

A replica whose log, database, blobs or floor has kept it waiting for 5 s is *stuck*. It answers no client, gives up the lead, and says so on `/readyz` and in `doctor`, until the disk goes on.
A gateway does not wait for that: it sends a bundle to a second replica after 1 s. The replica itself sends writers on once it has spent a second on an entry that the others have committed, or that Q of them have applied.
If it is the blobs, it answers no poll of a peer's gate either, and so counts there as down. The gate also tries to do without a peer that answers, and then fails to give its blobs.
