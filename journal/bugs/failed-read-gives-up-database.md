# One failed read gave up the only sound database

**Showed.** One replica lagged and one had lost its disk. On the third a read failed once at the start, and its sound database went to `db.corrupt` for good. So did one
whose log was sound, if its state did not load.

**Cause.** Any error from opening counted as damage, at the first try. A condemned replica loaded its state, though it never uses it.

**Fix.** Opening is tried twice. A database that still does not open is set aside as before, but until its replacement is first written to, nothing displaces it, and each
start or reset goes back to it if it opens and matches `PROMISES`. A condemned replica whose state does not load runs on an empty one, so that its log can be copied.
One that is given up because even that fails is tried again likewise.

**Cost.** A damaged database is opened twice. After reads have failed for a whole start, it takes a restart to go back.

**Test.** `go test ./internal/node/ledger/replica/... -run 'TestBugOneFailedReadGivesUp|TestBugDamageThatLoading|TestFailedReadsNeverCost'`. The last fails each read of a
start in turn: once, twice, and throughout two starts.
