# A counted ballot was refused as `Gone`, and the page said that none was counted

**Showed.** A voter left before the receipt came, and opened the link again after the retention. The page said "No ballot of yours reached it", and dropped the ballot. `Client.Cast` said `Gone`. The ledger had the receipt.

**Cause.** After the retention the ledger takes no batch of a poll, and says to ask for the receipt instead. Nobody did.

**Fix.** On `Gone`, the Go client and the module ask the same gateway for the receipt, and check it.

**Cost.** One more call for such a ballot. A program that posts to `/cast` by itself must do the same; casting.md says so.

**Test.** `go test ./internal/node/gateway -run TestACountedBallotIsRefusedOnceItsPollIsOld`, whose poll is open for 15 s and not 5, for crowded machines.
`go test ./web/browsertest -run TestOrganiserPageDeniesACountedBallot`.
