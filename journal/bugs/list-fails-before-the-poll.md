# One peer that could not list its blobs kept a replica at the gate, if disks were slow

**Showed.** In the core's simulation, with five to seven replicas, writes of 0.3 s, and a list that fails at once. The restarted replica tried that peer again and again.

**Cause.** The gate does without such a peer only if enough others are open, and counted those by the answers to its current poll.
An answer waits for its sender's disk, so none had come when the list failed.

**Fix.** It counts the peers whose pongs say that they are open. Those wait for no disk. The count only decides whom to ignore, which is as safe as a lost message.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica/core -run TestAReplicaRestartsWhileAListFailsAtOnceAndDisksAreSlow`. `TestSimulationOfSlowDisks` draws such disks.
