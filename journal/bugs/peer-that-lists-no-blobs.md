# A replica that could not list its blobs kept others from restarting

**Showed.** In the simulation, one replica of five answered the gate's poll and never gave its list of blobs. Another that restarted stayed at the gate for good, though three sound peers could have let it in.

**Cause.** The gate copies the blobs of every peer that answers. A peer [kept silent](hung-blobs-keep-a-peer-out.md) only if it knew that a write of blobs hung, and not for any other failure.

**Fix.** The one that asks now decides. When the copying fails at a peer, and enough others are open to let it in by a marker, it ignores that peer's answers for 3 s. That is the same as losing them, which is always safe.

**Cost.** The first attempt still waits up to 15 s for the list. Among three or four replicas the restart waits for that peer, as it does for one that is down.

**Test.** `go test ./internal/node/ledger/replica/core -run TestAReplicaRestartsWhileOthersCannotListTheirBlobs`. `TestSimulationOfDisksThatHang` now draws this fault too.
