# A newcomer said that it was ready, and could not start

**Found by.** An independent test of the runbook.

**Showed.** It had its predecessor's data folder. It exited as the era began, and the ledger stopped.

**Cause.** `Ready` checked only that the folder could be made.

**Fix.** It now makes a start's checks: the genesis file's accounts, the bars, that it can write, and whose the database is. That of its stopped predecessor is no obstacle: the newcomer sets it aside as the era begins.

**Cost.** None.

**Test.** `TestANewcomerTakesOverOnlyItsPredecessorsFolder`
