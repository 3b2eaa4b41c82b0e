# A watch that had missed much could never resume through a gateway

**Showed.** 4,500 polls of 28 KB ended while a watcher of all polls was away. It resumed at a gateway and read at 40 Mbit/s. Each stream was cut after 5 to 9 MiB,
at the revision that it had begun with, so the other finals never came (P28). No fault was needed.

**Found by** the tester t-core (its third find).

**Cause.** The replica sent what had been missed in order of number, so it could move `revision` only at the end. The gateway fetched it all at full speed, and evicted the reader at 96 MiB.

**Fix.** The replica sends missed polls, open and final, in order of revision, and moves `revision` with each response. A gateway that is 4 MiB ahead of its reader leaves the replica's
stream, and resumes when the reader has caught up. It does so only where the revision has just moved, so with a replica of version 2.0 it behaves as before.

An open poll is sent in the turn of its latest record, which a replica that lags may not have yet. So a resumed watch is sent every change until its replica has caught up.

Polls that ended in one entry have one revision, so at first no stream could resume among them. The tester b-ledger had 5,400 polls of 28 KB time out together, and a reader at 40 Mbit/s never got past them.
Now they go in order of number, and each response has a second cursor, `part`, which a request gives back as `afterPart`. It names its own revision, so an old gateway that passes on a stale one makes nobody skip a poll.
A new gateway uses it by itself, so old readers gain too. With an old gateway or replica it is as before.

**A new watch** had nothing to resume from, so a gateway held all that it began with, and refused it at 96 MiB: some 3,400 polls of 28 KB.
Now its polls come in order of revision too, and nothing is held. Resumed from an old poll's revision, it would be sent every poll that has ended since.
So `part` has a third cursor, `beganAt`, and polls that had ended by then are left out. A reader that gives back no `part` gets those too, and misses nothing.

**Cost.** Three fields in the API. A slow reader costs a replica the start of a watch for each 4 MiB. A final poll that a watch names is read twice. A watch no longer begins in order of number, which was never promised.
`TestASlowReplicaKeepsItsReaderAndStopsWhenThatHasLeft` demanded that the revision stand still, and now that it stay below that of each poll yet to be sent.

**Test.** `go test ./internal/node/ledger ./internal/node/gateway ./internal/net/ledgerclient -run 'GetsFurther|SkipsNoneOfItsPolls|OnlySoFarAhead|APacedWatch|ANewWatch'`
