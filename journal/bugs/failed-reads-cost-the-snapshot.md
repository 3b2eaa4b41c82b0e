# Reads that failed for a whole start still cost the only sound copy

**Showed.** One replica was behind the log, one had lost its disk, and reads failed on the third for a start or two. Once they worked again the ledger stayed down, in three ways.
If the database's reads had failed, it came back without its snapshot. If the snapshot's had, that was gone. If every read had, the database was never taken back, and a reset called the folder empty.

**Cause.** The empty database that stood in had no use for the snapshot, and deleted it. A snapshot that could not be mended at once was deleted. And a `PROMISES` that could not
be read was taken for none and overwritten, after which nothing showed that the database set aside was whole.

**Fix.** While a database may come back, its snapshot is neither used nor deleted. One that cannot be mended stays as `SNAPSHOT.damaged` until it is replaced, and each start tries it again.
If neither `PROMISES` nor the database can be read, the start fails and changes nothing.

**Cost.** A damaged snapshot takes its room until the next savepoint. A replica on which both of those reads fail for good needs its keeper to delete the folder, and says so.

**Test.** `go test ./internal/node/ledger/replica/... -run 'TestFailedReadsDoNotCostTheOnlySnapshot|TestFailedReadsNeverCostADatabase'`. The second now fails the reads of every file, and not only the database's.
