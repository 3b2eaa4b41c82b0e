# On a disk with no hard links, a power cut after a snapshot spoilt the database

**Showed.** In a test, while attacking [the syncs that a start makes side by side](slow-restart-loses-voters.md). After a snapshot was installed and the power cut,
the database did not open: `error when loading flushable ingest files`. The replica would have had to copy everything again. No release had it.

**Cause.** Every table's sync was put off until the manifest's next write. But where Pebble cannot link a snapshot's tables it copies them, and may name them in its write-ahead log alone.

**Fix.** Only the tables that Pebble writes from memory are put off. Those are the ones that a start writes, and only the manifest names them.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica/store -run TestASnapshotIsDurableOnADiskWithNoLinks`.
