# A vote after the upgrade hides a poll's revocations

**Showed.** By reading, when the organiser's tests moved to a poll that was open at the upgrade.

**Cause.** The client read such a poll's fates as version 2 did, so the leaf of any row was a false answer. It also asked for 4,096 voter numbers at once, where the ledger now takes 256. The console and `poll issue` need that answer before they replace a link.

**Fix.** One reader for both kinds of leaf, and calls of 256.

**Test.** `go test ./internal/net/client -run TestAVoteAfterTheUpgradeHidesAPollsRevocations`.
