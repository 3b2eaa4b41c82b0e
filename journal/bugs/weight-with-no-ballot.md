# The second verifier passed a group's weight with no ballot

**Showed.** Both verifiers were given 1,224 archives, most with one field changed and signed again by the replicas. They differed on one: a failed poll with no ballots,
whose record gave a group some weight. Go found `ballot altered`, and the JavaScript nothing.

**Cause.** A poll with no ballots has no lists of groups. To allow for that, the JavaScript let any weights pass if the list of ballots was empty.

**Fix.** With no ballots both lists must be empty, as in Go.

**Cost.** None.

**Test.** `go test ./audit -run 'TestAudit$'`, in the case "a group's weight with no ballot". With `HEAVY=1` it changes every field, which takes some minutes.
