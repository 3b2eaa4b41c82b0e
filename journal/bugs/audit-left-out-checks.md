# Go's audit left out checks that the documents list

**Showed.** It passed a failed poll with counts, an unknown failure, a note that its gateway never signed and, when quick, a group
that should have been withheld. The second verifier threw on a signature of a member who does not exist.

**Cause.** Those checks were missing, or only under *ballots*.

**Fix.** They are there. So are the cap on voters, nobody absent where no member had a part, and a sum of weights that wraps. An
archive's stray slices are ignored. The second verifier passes over the unknown member, and finds the certificate wrong.

**Cost.** None.

**Test.** `go test ./audit -run TestTheAuditLeavesOutChecksThatTheDocumentsList`. `TestGroupsAreWorkedOutAgain` has the same
cases, and calls the check where it now is.
