# The recovery gate, and what simulating the real code found

## The problem

In the earlier prototype, a replica with an empty or old disk made etcd's raft lose 100 confirmed entries
and fork in silence. Its gate (docs/ledger.md explains ours) fixed that, but it had simulated only a model
of the gate, and had built neither blobs nor snapshots.

## What we had to add

- **Status covers pending writes.** A leader sends entries before it has written them. If it reported only
  what its disk held, the asker's forgotten acknowledgement could complete a majority. So the status is
  taken from memory, and sent once that is durable (`TestStatusCoversTheLeadersUnwrittenEntries`).
- **A snapshot replaces the log only when the log lacks its last entry**, so nothing acknowledged is dropped.
- **A third poll, after the blobs.** We had thought that listing blobs needed no such care as the log, since
  blobs never change. Five of the first 100,000 schedules said otherwise: a peer answered the poll, lost its
  disk, and listed nothing. All five were with five replicas; the worst left a blob on one disk.
  (That check has since been [folded into the listing](coming-back.md).)
- **One process for each identity.** A lock on the folder does not cover a replacement machine whose
  predecessor was only paused, so peers also refuse a process that has been replaced.

## The simulation

Real `core` and real raft; simulated clock, network, disk and application. We left Pebble out, because its
goroutines would not replay by seed; the store has its own crash tests. A schedule is 10 s of faults and
then a healing.

After the fix above, 100,000 schedules (49% with three replicas, 49% with five, 2% with one) gave no violation
and no stall: 11.3 million commands, 4.1 million reads, 245,206 leaders and 115,610 snapshots, in 197 s on
8 cores of a shared machine. It is not a proof.

Each weakened gate is caught, on every seed tried, by a script written for it, which the real gate passes.
The weakenings live in the tests. Random schedules alone are much less sure:

| Weakened gate | Script | Random schedules, of 20,000 | The prototype's model |
|---|---|---|---|
| None | caught | 15,693 | 96% |
| Ask only a majority | caught | 777 | 42% |
| Copy the log but not the term | caught | 27 | 14 of 21,034 |
| Do not spend the vote | caught | **0** | 5 of 40,296 |
| Five replicas: f+1 open peers, no marker | caught | 1 | 20 of 34,112 |
| Five replicas: poll once | caught | **0** | 3 of 183,112 |

    go test ./internal/node/ledger/replica/core -run Catch -v -weaken -schedules 20000

So a flaw as narrow as the last three could pass the 100,000. Schedules with more elections (there are only
2.5 in each) are the place to improve.

## What we got wrong

The scripts tested the judge as much as the gate. At first "no gate" passed on some seeds: the judge compared
only entries that the application saw, so it missed a confirmed command overwritten by a new leader's empty
entry. It now compares every index.

## A review of the shorter gate

Somebody who had not written [it](coming-back.md) tried to lose an entry or a blob through it, and could not.

| Shortcut | Why it holds |
|---|---|
| A handshake answers the first poll | The two polls need only show that the same processes were all running at one moment after our start. A handshake before that moment and an answer after it do so. |
| A poll is answered again on connecting | The answer is made afresh, after the poll was sent. |
| Blobs are listed beside the second poll | A list is read after that same moment, and is taken only from the process that was running then. Nothing is swept at the gate. |
| A pre-vote is replayed | It is a late message, and binds nobody. |
| Made-up answers to heartbeats | They carry no index and no read's context. They do mark the peers active, so a leader that is cut off as it is elected steps down after 3 s, not 1.5. No read relies on that. |

The tests were short of three things, and now have them:

- **The comparison of the two polls' processes could be deleted** and `go test -short` of `core` still passed, though it is all that
  the first poll is now for. The copying of blobs noticed the absent peer, and hid it. It has a script of its own, and each
  script is also run on the real gate without that help.
- Handshakes came only at a start. Real streams are renewed at any stage.
- All peers' blobs were listed at one instant.

Then 100,000 schedules at cab1457 gave no violation and no stall: 12.9 million commands, 4.8 million reads, 267,736 leaders and 137,857
snapshots. The simulation still puts a blob on its majority in one instant. A throwaway version in which that took up to a second passed 20,000 more.
The table of random schedules above was not measured again.
