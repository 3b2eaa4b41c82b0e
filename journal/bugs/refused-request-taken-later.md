# A refused request was taken after a change of settings

**Showed.** A request for a committee of three was refused as `InvalidJob`. The keepers lowered `min-committee`, a copy came, and it made a poll and took 91 coins.

**Cause.** The refusals that are remembered were listed by reason, and `InvalidJob` was taken to depend on the request alone. Some of its cases rest on the settings, or on the time.

**Fix.** From the second edition every `InvalidJob` is remembered, unless the request is bad in itself. So is `NotFound` for a cancellation, revocation or
enlargement, since that poll may yet be requested. A refusal that is neither remembered nor marked as lasting is not signed, so one that is overlooked can no longer be called final.

**Cost.** A change of the rules, and an entry in the log for each such refusal. In the first edition they are `Unavailable` until the write expires.

**Test.** `go test ./internal/node/ledger -run TestBugARefusedRequest`, and `go test ./internal/protocol/rules -run TestTheFirstEditionRemembers`.
