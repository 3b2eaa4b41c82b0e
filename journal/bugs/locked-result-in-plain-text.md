# The console stored a locked result in plain text

**Showed.** By reading. The report, CSV and JSON of every result lay unencrypted in the console's SQLite file, beside keys that were sealed. Whoever could copy that file could read a result that was for the organiser alone.

**Fix.** Format 3 of the store has a table of results, sealed with the vault's key. All are sealed, locked or not, so that no code has to decide, and a release has nothing to undo.

The migration vacuums first, and then drops the old table whole. `secure_delete` alone misses the copies that rows leave when they move between pages. A vacuum afterwards could be lost to a crash, and would then never be repeated. The copies that restores have saved are migrated too.

A test of the console's page had put its result among the files by SQL, and broke. Tests now use the store for that.

**Cost.** Version 3.1 refuses a console or a register's store that this version has opened. Files that the organiser has downloaded are as they were.

**Tests.** `TestALockedResultIsNotStoredInPlainText` and `TestResultsThatVersion3StoredAreSealed`.
