# A restore dropped the voters added since, if the backup had a recalled voter

**Showed.** A console recalled one voter, was backed up, added another, and was restored. The second was gone from its list, though their link worked.

**Found by** the fourth session's tester of clients.

**Cause.** An added voter may be the same person as a recalled one, so with any of those none was kept.

**Fix.** They are kept if the console had recalled the same voters as the backup has, since it then knew them apart.

**Cost.** None. With another computer's backup, which has recalled others, the console still asks who was added.

**Test.** `go test ./internal/organiser -run TestADeskFromAnOldBackupAddsNobodyUntilItIsToldWhoWasAdded`, which fails without the fix.
