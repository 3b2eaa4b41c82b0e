# A plan that was applied again after a start destroyed the database from before the reset

**Showed.** By reading, and then on real processes. `reset apply` went through a second time after its replica had run, and so set the new database aside as `db.before-reset`.
After a reset that loses something, the one that it replaced may be the only record of what was lost.

**Cause.** A plan was refused only if the floor had moved, and that takes a new leaf.

**Fix.** An `apply` that comes to its end notes the plan and the replica's last start, in `keys/applied-plan`. The same plan is refused once there has been another start.
One that was cut short, or whose replica has not run since, may be applied again as before.

An `apply` that was killed before that note looks like one that was cut short earlier. So a database that has reached the plan's term is set aside as `db.since-reset`, and the old one stays.

**Cost.** One more small file.

**In version 3** the note is gone. A plan's term is its time, and a database that has reached that term is never set aside.

**Test.** `go test ./internal/node/ledger -run TestAPlanIsNotAppliedAgainOnceItsReplicaHasRun`, and `TestAResetThatIsRepeatedAfterAStartKeepsTheOldDatabase` in `replica/store`.
