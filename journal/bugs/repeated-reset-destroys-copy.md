# A reset that was cut short and run again destroyed the database that it had set aside

**Showed.** After a kill in `reset apply` and a second run, `db.before-reset` was an empty database, or the old one was in `db.corrupt`.

**Cause.** The second run found an empty database that was not yet the plan's, and set that aside over the first.

**Fix.** The old database is renamed first, in one step. A replacement that has not been written to never displaces anything. That also keeps `db.corrupt` through a crash
while rebuilding.

**Cost.** None.

**Test.** `go test ./internal/node/ledger/replica/store -run 'TestBugAResetThatIsCutShort|TestAResetKeepsTheOldDatabase'`. The second cuts the power at each write of a
reset in turn.
