# A plan with an old floor file said that it lost nothing

**Found by.** An independent test of suspected losses.

**Showed.** With a file from a rehearsal, a plan that lacked 6 ballots was no loss. That file's owner then refused to apply it, and nobody served.

**Cause.** Nothing compared a report's age with what the others had signed.

**Fix.** A report says when its floor was last written. One that was made before a floor off the copy was written does not vouch, and the plan names any that was made while others ran. The source checks its own as it plans. The time is outside the signature, so that version 3.0 still reads the files; it can only make a plan more wary. If the replica that signed further takes no part, the plan cannot know, and the check at `apply` keeps the ledger closed.

**Cost.** A clock that is behind can have a keeper write a file again.

**Test.** `go test ./internal/node/ledger/reset -run DoesNotVouch`
