# Raising Q left earlier ballots on too few boxes

**Found by.** An independent test of the runbook.

**Showed.** From 3 of 5 to 4 of 5, `finish` said that all were level. Three lost disks then took 3 or 4 of 9 ballots.

**Cause.** Only newcomers were added to a ballot's holders.

**Fix.** The holders are made up to Q, in turns by the leaf's number. A box is not level until it has read the earlier eras' bundles again and fetched its part, nor taken for level until it has read the charter. The index alone would not do, since it forgets a final poll's rows that the box does not owe. Rebuilding it would have held up totals at every box at once.

**Cost.** One more reading of the log in each era that has a higher Q than some earlier one.

**Test.** `go test ./internal/node/ledger/handover -run TestARaisedQ`
