# A power cut during a start could leave a database that does not open

**Showed.** In a new test that cuts the power at each operation of a start, and keeps a random half of what was not synced. The database named a manifest that was not there.
With peers it would be copied afresh. A lone replica would have been lost.

**Cause.** Pebble makes a new manifest at each start, and then a marker that points to it, and syncs the folder only after both. POSIX lets a file system keep the second name without the first.
It was not seen on a real one.

**Fix.** The folder is synced side by side with the manifest, before the marker is made.

**Cost.** One more sync, which nothing waits longer for.

**Test.** `go test ./internal/node/ledger/replica/store -run TestAPowerCutDuringAStartLosesNoTable -count 5`. It failed two runs of three.
