# A deleted roll stayed in the console's `-wal` file

**Showed.** After a poll was deleted, `grep` still found its addresses beside the running console.

**Cause.** `secure_delete` overwrites pages of the database, and not their older copies in the write-ahead log.

**Fix.** The store has a rollback journal, which goes with each commit, and is vacuumed after a deletion.

**Left.** The file system may keep a removed journal's blocks. Backups, and what a restore has saved, keep their rolls.

**Test.** `go test ./internal/organiser -run TestADeletedRollIsGoneFromTheDiskWhileTheStoreIsOpen`
