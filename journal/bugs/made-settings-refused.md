# Settings that had been made were refused for good, once later ones were in force

**Showed.** Two keepers each submitted change 1, and both were told that it was made. After change 2 the second keeper's write got `TooLate`, with Q signatures, and the advice to propose it again, which would undo change 2.
So did `settings submit` when it was run again. Once that write had expired it was accepted again.

**Found by** the tester of the core, in the fourth session.

**Cause.** The rules took a write that they did not remember for settings that were never made. But any write may carry the same settings.

**Fix.** Settings with an old number are always looked up in the index of what was made, as expired ones were. Only the answer changes, and no state, so it needs no edition.
`settings submit` still exits with 3 for those, since they are not in force, but says that they were made, and what has replaced them.

**Cost.** A replica whose index is not yet whole signs no such refusal.

**Test.** `go test ./internal/node/ledger -run TestSettingsThatWereMadeAreAcceptedAgain`, which fails without the fix. The last check of `TestAnAmendmentThatWasMadeIsNeverRefusedForGood` demanded the false refusal, and now demands the look-up.
