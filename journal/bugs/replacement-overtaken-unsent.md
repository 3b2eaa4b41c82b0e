# A replacement that another copy had overtaken revoked the link, and gave no new one

**Showed.** A console or `poll issue` was cut short before its revocation was sent, and another copy took the next number. Resumed, it revoked the link,
found its number gone, and gave up.

**Cause.** It looked at the network's count only after the step that cannot be undone.

**Fix.** Before each try it reads the count, and if that has moved on while the old link is not yet revoked, it saves the next number in place of the
one planned.

**Cost.** One more read from two gateways. For a copy that gives out a number at the same moment, see [two replacements](two-replacements-at-once.md).

**Test.** `go test ./internal/cli ./internal/organiser -run TestAReplacementThatWasOvertakenUnsentTakesTheNextNumber`
