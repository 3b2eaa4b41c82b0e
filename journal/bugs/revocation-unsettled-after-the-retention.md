# After the retention, the Go client could never settle a revocation that was made

**Showed.** `Settle` of an accepted revocation said "not known yet" for good, once its poll was past the retention.

**Found by** the tester u-core (its fourth find).

**Cause.** It proves a revocation by `GetFates`, which is `Gone` by then.

**Fix.** If the poll's proved end is that long ago, the revocation is settled like any write that has no proof: on the word of two gateways, or of the client's only one.

**Cost.** That answer has no proof.

**Test.** `go test ./internal/cli -run TestAResultOutlastsItsProofs` fails without the fix.
