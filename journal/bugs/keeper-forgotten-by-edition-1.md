# A keeper that rejoined under the first edition left without handing over

**Showed.** A leaver whose record showed nothing to keep entrusted nobody, though it held a poll's ballots. The first edition gives such a
record to a keeper that rejoins, and the second does not mend records that exist.

**Cause.** The leaver took the record's word that there was nothing to look for.

**Fix.** Every leaver lists its polls, and hands over what it finds, whatever its record says.

**Cost.** Two brief lists from each replica, for a leaver that has nothing. The ledger does not hold such a leaver, so it has only the
delay on its stake in which to finish: a week by default. Such a keeper is still listed as whole between its return and its repair.

**Test.** `go test ./internal/node/operator -run TestBugALeaverHandsOverWhatItsRecordHasForgotten`. A stand-in for the replica shows the
old record.
