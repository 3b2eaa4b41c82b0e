# A floor that was brought to an offline copy was lowered

**Found by.** An independent test of the runbook.

**Showed.** Its first start took the floor from 16 to 7. A plan then said that nothing was lost, and the poll kept 3 of 9 ballots.

**Cause.** Entering an era set the floor to the head that proved it, and the copy entered its era a second time.

**Fix.** Only a loss lowers a floor. A replica whose floor falls so is marked as restored until it has signed, since nothing says in which era that floor was signed.

**Cost.** A replica that was led astray beyond a handover's head stays astray after it.

**Test.** `go test ./internal/node/ledger/handover -run TestABroughtFloorNeverFalls`
