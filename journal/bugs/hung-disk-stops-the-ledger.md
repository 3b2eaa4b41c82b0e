# One replica's hung disk stopped the ledger, or failed polls, while doctor said ok

**Showed.** With the leader's writes blocked there was no election, and nothing committed. With a follower's blocked, members stayed on it,
and polls with short windows failed and blamed them. `doctor` said "serving" of both.

**Cause.** A stuck leader only stopped ticking raft. Every read also sends heartbeats, and every replica reads four times a second. And a replica's
status took no account of its disk.

**Fix.** A leader whose log is stuck sends no raft message at all, and one that falls behind in applying hands over. A replica that has waited 5 s for
its log, its database, its blobs or its floor, or whose loop has stood that long in a read, is stuck. It refuses clients at once, gives up the lead, and says why in its status, on `/readyz` and in `doctor`.

**Cost.** A disk that stalls for over 5 s now ends that replica's watches and calls, which go elsewhere.

**Test.** `TestALeaderWithAHungDiskIsReplacedWhileReplicasRead`, `TestAReplicaWhoseDiskHangsSaysSoAndTheRestGoOn` and `TestSimulationOfDisksThatHang` in `replica/core`, and `TestALeaderWhoseBlobsHangSaysSoAndHandsOver` in `replica`.
On real processes: `go test ./internal/node/ledger ./internal/node/operator -run 'DiskHangs'`, which are `TestTwoReplicasOfThreeServeWhileTheLeadersDiskHangs`,
with a check of `doctor` added, and `TestAPollCompletesWhileOneFollowersDiskHangs`. In one run of that the key took 162 ms, against 7 s before.

**A failure by chance.** The first of those two made one call, 15 s into the hang, and failed once on crowded cores. Both sound replicas are needed, so a stall of either for 1.2 s costs an election, and a call that meets one is told to try again.
A pause of 2 s at that moment gave `Unavailable: no leader`. The test now demands another leader within the 15 s, still with no reader or writer, and then repeats a retryable call within the same 20 s.
