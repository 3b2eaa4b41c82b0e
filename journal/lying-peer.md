# A lying peer, inside the replica

## The problem

Raft believes its peers. A prototype showed that one follower could crown itself, split the logs, move time on by a century, stop a process with one
heartbeat, and make raft panic after a restart with a term of 2^64 - 1. We keep raft, and accept that a liar can stop the ledger until it is barred. It must not do more.

Reading raft and our own code for the rest of that class, we found these too.

| One message | Did |
|---|---|
| a proposal, a read with no entry, a read's acknowledgement of 1 byte | raft panics |
| a proposal that says all ids below 2^64 - 1 are finished | the leader loops for ever |
| an entry under another's boot id and an unused proposal id; a marker for member 99 | an index out of range |
| an entry under a *used* id | the proposer gets another command's result |
| an answer to a read round that has not been asked | every later read counts as confirmed |
| HTTP 409 on a stream | the process exits as superseded |
| 8 MB of empty entries | hundreds of MB are allocated |

## What we chose

**One screen in front of raft, which lists what is allowed.** Catching raft's panics would be shorter, but its state after one is unknown, and the
term of 2^64 - 1 does its harm only after it is on the disk.

**Terms are bounded by the clock**: 2^32 plus the milliseconds since 1970. A bound on each step was the other option. But a blank replica must be able to take
any true term, and a liar could walk one replica so far ahead that the others would refuse it for good.

**A heartbeat past the log is dropped.** Version 1 stopped, so as to go through the gate again. Going back to the gate without stopping would let
a liar put replicas there at will, where they wait for everybody.

**Stamps are checked when they are stored**, against the furthest that this replica's estimate has been, since clocks may be set back. The first run of
the `disks` workload logged five such refusals between honest replicas: a log chunk can overtake the first pong. The gate now pings before it asks.

**Being cut off is judged in time for which the process was running**, like elections. Otherwise a starved leader would end thousands of watches for its own slowness.
It takes 0.7 s, which is when its followers would vote for another.

## What it takes to fork

The simulation runs the real core and the real cosigner. A liar leads and tells two logs, while honest replicas restart, lose their disks, and are led from one
to the other. Liars count as signing everything, and a fork is two conflicting heads with Q signatures, whether or not anybody gathers them.

| Forks in 1,200 plots | 2 of 3 | 3 of 5 | 4 of 5 | 5 of 7 |
|---|--:|--:|--:|--:|
| two liars | | | 0 | 0 |
| one liar and one restored keys folder | | | 0 | 0 |
| one more liar than stated | 638 | 460 | 607 | 460 |
| two liars and one restore | | | 381 | 231 |
| two liars, and floors synced a second late | | | 852 | 741 |

A restored replica counts as a liar for the whole of a plot. That it stops being one, once it has signed a fresh checkpoint, was checked only in a prototype's model.

With no liar, 6,000 schedules of crashes, cuts, bad and damaged disks and restored keys at 1 of 1, 2 of 3, 3 of 5, 4 of 5 and 5 of 7 all ended with every replica holding a
checkpoint of all that it had applied. In 6,000 more, a liar sent random messages with fields at or near their true values, and no replica stopped.

    go test ./internal/node/ledger/replica/core -run 'TheBound|GoesOnOnce|NoMessage' -v -schedules 24000

## What remains

A liar can fill its peers' disks. Two replicas have no majority of clocks, so one wrong clock can stop them; the simulation gives that size none.

## What a liar may send in version 3, and why it does no harm

| A peer sends | It is |
|---|---|
| a kind of raft message that replicas do not exchange, or entries that are out of order, too large or too many | refused |
| a term above 2^32 plus the milliseconds since 1970 | refused, so there is always a next term |
| a commit index or an acknowledgement beyond this replica's log | refused |
| an entry stamped in the future | refused, by raft's way or the gate's |
| an entry that cannot be read | stored, and skipped by every replica |
| another command under this replica's proposal id | applied, but its result is not given to the proposer |
| a clock reading | only one vote: the estimate stays between honest clocks |
| a snapshot of its own making | refused: it lacks Q signatures |
| an address that is over 259 bytes, or not printable ASCII | ignored; a barred replica's address is forgotten |
| pushes that it does not finish; requests whose replies it does not read | held to 192 MiB; to 64 MiB of blobs, one list and one snapshot; and to 4,096 requests |
| word that this process has been replaced | believed only from a majority |
