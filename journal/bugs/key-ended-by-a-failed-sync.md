# One failed sync stopped all of an epoch key's shares

**Showed.** After one failed sync of a key's file, the member went on signing ballots, and could give no share on that key until it was
restarted.

**Cause.** The file's syncs are shared, and once one has failed all later ones are taken to fail, since they say nothing of what was written
before.

**Fix.** After such a failure an answer is written afresh, and synced by itself. No share leaves unless that succeeds.

**Cost.** Until the next restart, each answer on that key takes two writes and a sync of its own.

**Test.** `go test ./internal/node/operator/keyring -run TestOneFailedSyncDoesNotEndAKeysUse`.
