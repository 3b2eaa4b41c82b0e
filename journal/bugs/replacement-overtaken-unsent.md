# A replacement that another copy had overtaken revoked the link, and gave no new one

**Showed.** A console or `poll issue` was cut short before its revocation was sent, and another copy took the next number. Resumed, it revoked the link,
found its number gone, and gave up.

**Cause.** It looked at the network's count only after the step that cannot be undone.

**Fix.** Before each try it reads the count, and if that has moved on while the old link is not yet revoked, it saves the next number in place of the
one planned.

**Cost.** One more read from two gateways. If another copy gives out a number between a revocation and the look that follows it, the voter is still
left with no link from this copy. The organiser is told so, and to add them anew. That is still open: the ledger does not say
which number a revocation paid for. `TestBugTwoConsolesThatReplaceLinksAtOnceLeaveAVoterWithNone` is expected to fail.

**Test.** `go test ./internal/cli ./internal/cli/organiser -run TestAReplacementThatWasOvertakenUnsentTakesTheNextNumber`
