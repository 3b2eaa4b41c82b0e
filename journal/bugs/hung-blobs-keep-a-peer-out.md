# While one replica's blobs hung, no other could restart

**Showed.** Of five replicas, one could not write its blobs, and said so. Another was restarted. It stayed at `copying blobs from replicas [1 3 4 5]` for good,
though three sound peers were enough to let it in.

**Cause.** The gate copies the blobs of every peer that answers its poll. The stuck one still answered, since its log was fine, and never gave its list.

**Fix.** A replica whose blobs have been stuck for 5 s answers no poll. To the gate it is then down, which is always safe, and the gate goes on without it where it can.

**Cost.** The first attempt still waits 15 s for that list. Among three or four replicas the restart waits for the hung one, as it does for one that is down.

**Test.** `go test ./internal/node/ledger/replica -run TestAReplicaRestartsWhileAnothersBlobsHang`. `TestSimulationOfDisksThatHang` now draws this fault too.
