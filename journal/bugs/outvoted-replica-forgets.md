# A replica whose state had been outvoted answered again after a restart

**Showed.** Q replicas had signed another state than one replica's, which had a false balance. It stopped serving. After a restart it served that balance again, and
would have until the next savepoint, which on a quiet network is days away. It also went on signing checkpoints, though the manual says that it signs nothing.

**Cause.** The finding was kept in memory alone, and the cosigner was never told of it.

**Fix.** The file `OUTVOTED` in the data folder names the savepoint, and is durable before the replica says so. It is dropped when the database is a new one, or has taken
a snapshot. While it is there, no head is passed to the cosigner.

**Cost.** A restart no longer clears the finding. So where liars have had Q signatures put on another state, which takes a fork or an earlier reset that lost entries,
the replicas that they showed it to must be mended as the runbook says, or the network reset.

**Test.** `go test ./internal/node/ledger -run TestAnOutvotedReplicaStaysOutUntilItIsMended`
