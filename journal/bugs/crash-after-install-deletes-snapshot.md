# A crash just after a snapshot was installed deleted that snapshot

**Showed.** The replica came back with its state, but with no snapshot for others to copy.

**Cause.** The database takes the snapshot in before the file gets its name, and a start deleted the file that had none.

**Fix.** A start adopts that file if it is whole, signed, and of the entry at which the database stands.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica -run TestACrashAfterInstallingDeletesTheSnapshot`. A reset now works without a snapshot, so the test also requires
that there is a signed one.
