# A standing roll's withdrawn link was shown the questions

**Showed.** In the first browser test of a meeting. The link was refused only once it had cast. No wrong ballot could count.

**Cause.** The ledger's hint, and the module's check of its proof, both took the poll's number for its roll's.

**Fix.** Both take the roll from the poll's request.

**Test.** `go test ./web/browsertest -run TestAMeeting`.
