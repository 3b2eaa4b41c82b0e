# A half-made epoch key kept an operator from leaving or rejoining

**Showed.** A kill left an empty key file. When the operator later left, its stake came back but it never exited, and at each start it took
itself to be still leaving.

**Cause.** The damaged file's epoch was passed over, and so never registered. The log frees only epochs that were, and a leaver waits for
every file to go.

**Fix.** A damaged file of an epoch before the registered one is erased once Q replicas list no open poll that needs it. That also mends a
folder which has had such a file for long.

**Cost.** None.

**Test.** `go test ./internal/node/operator -run 'TestBugAnEmptyKeyFile|TestBugAHalfMadeEpochKey'`.
