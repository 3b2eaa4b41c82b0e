# The loser of a race for a poll's last spare number has no link (open)

**Showed.** With one spare number left, two copies of a console each replaced a link. Both revocations were made, and the second voter had no link that worked.

**Cause.** A revocation does not say that it is for a replacement, so the ledger makes it though no number is left. No look beforehand can rule that out.

**Fix.** None yet. A field in `Revoke` could have the ledger refuse it when no number is left. Replicas of version 2.0 and edition 1 do not know such a field, and a client
cannot yet tell which edition is in force, so that was not tried. The hint no longer offers a spare link where there may be none.

**Cost.** None.

**Test.** `STRICT=1 go test ./internal/cli/organiser -run TestBugTheLoserOfARaceForTheLastSpareNumberHasNoLink`
