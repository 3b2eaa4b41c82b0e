# After a power cut the gate dropped confirmed entries, and a second history was signed

**Showed.** The power failed while one replica of three lagged. A second lost its database and the third was replaced. The gate opened on the short log, and two
checkpoints with Q signatures conflicted.

**Cause.** `PROMISES` tells the gate what a lost database had acknowledged, but was synced only by a scrub. Tests that kill a process keep the page cache, and so never
saw it behind.

**Fix.** The file is synced after each write of the log, before any peer is told of that write.

**Cost.** One more sync on the way to each commit, after the database's.
Among three replicas on one disk, a lone write took a median of 0.73 to 0.86 ms, against 0.49 to 0.55 before (three runs each, in turn). Throughput was not measured.

**Test.** `go test ./internal/node/ledger/... -run 'TestBugAPowerCut|TestALostDatabaseOwes|TestSimulationOfPowerCuts'`. The first three tests drop what was not synced.
The simulation draws the same fault at three sizes, and must catch a replica whose promises are old.
