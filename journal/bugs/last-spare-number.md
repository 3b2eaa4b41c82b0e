# The loser of a race for a poll's last spare number has no link

**Showed.** With one spare number left, two copies of a console each replaced a link. Both revocations were made, and the second voter had no link that worked.

**Cause.** A revocation does not say that it is for a replacement, so the ledger makes it though no number is left. No look beforehand can rule that out.

**Fix.** `Revoke` has a field, `replaces`. From edition 2 the ledger refuses such a write for good if too few spare numbers are left, so revoking and taking the number are one step.
The record counts those numbers in `replaced`, and the roll cannot grow into them: an addition that lost the race had raised it, and added nobody.
The console and `poll issue` set the field. In edition 1 every replica refuses it, as version 2.0 must, so on a network that began in that edition they first ask which is in force.
They have since [gone over to saying it in the nonce](old-audit-faulted-a-replacement.md).

**Cost.** A field in a signed format, which the second verifier reads too. Until a network has gone over to edition 2 the race is as it was.

**Test.** `go test ./internal/organiser ./internal/protocol/rules -run 'TestBugTheLoserOfARace|TestAnAdditionThatLoses|TestARevocationThatReplaces'`
