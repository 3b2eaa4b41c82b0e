# A ballot that is sent again after the retention is retried for ever

**Showed.** When the pages' tests first ran on edition 3. The ballot had been counted, and the page said "Not counted yet" without end.

**Cause.** A gateway needs a poll's key to read a ballot. The ledger drops that with the retention, and its voters' fates too. The gateway took either for an outage.

**Fix.** Without a final poll's key it says `Gone`, on which every client asks for the receipt. Without the fates it asks for that itself.

**Test.** `go test ./web/browsertest -run TestOrganiserPageDeniesACountedBallot`.
