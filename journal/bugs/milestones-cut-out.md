# A gateway could cut the last milestones out of a failed poll

**Showed.** A poll failed as `LedgerUnavailable` while decrypting. With leaves left out, the audit said that a counted ballot was
dropped, or that the ballots were never decrypted.

**Cause.** That failure may follow any stage, so the shorter record was a valid one.

**Fix.** The end shows what came before: signed batches need a draw, ballots need a seal, and a seal before the last deadline
needs a total. Go, the module and the second verifier all check that. Nothing shows whether a cancelled poll had a key, so Go's
audit asks a second gateway.

**Cost.** None.

**Test.** `go test ./audit -run TestAGatewayCanCutMilestonesOutOfAFailedPoll`. `TestAudit/receipt` forged a record that no
ledger makes, and now dates its seal at the last deadline.
This test and its neighbours have longer windows than when they first showed their bugs, to pass side by side on two cores.
