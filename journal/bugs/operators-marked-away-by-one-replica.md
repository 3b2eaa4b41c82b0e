# One replica had live operators marked away

**Showed.** A replica said that it was swamped, and sat on the heartbeats that it was sent. Five of 16 operators that could reach every
replica were marked away.

**Cause.** An operator bears with a swamped replica for longer than a heartbeat lasts, and sent the same beat to it again and again. The
next replica's turn never came.

**Fix.** Each beat leaves on time, whether or not the last has been answered, and is given up when it expires. So each of k replicas has its
turn within the away time, and a replica that is truly slow has as long as before.

**Cost.** While replicas are slow, an operator has two heartbeats under way at the default settings, and not one.

**Test.** `HEAVY=1 go test ./internal/lab/liar -run TestOneLiarHasLiveOperatorsMarkedAway`. This always runs:
`go test ./internal/node/operator -run TestNoReplicaKeepsHeartbeatsFromTheOthers`.
