# A transfer or request that was made was refused as Expired

**Showed.** A payer whose reply was lost, and whose clock was slow or whose laptop slept, sent the write again and was told `Expired`. The payee had the money.

**Cause.** The rules forget a write when it expires, and said `Expired` whether or not it had been made.

**Fix.** The ledger keeps an index, made from the leaves, of the transfers, requests, enlargements and amendments that were made. An expired one gets
its outcome from there, and a signed `Expired` only if it is absent. A cancellation, revocation or enlargement is settled by the poll's record.
The `Expired` of any other kind is not signed. A database of version 2.0 has no index, and a snapshot brings none, so the index notes
how many leaves it covers, and catches up by 512 with each group of entries. Until it is whole the replica signs no such `Expired`.
It lies in a table that version 2.0 leaves out of its snapshots, so that a replica can still go back to that build.

**Cost.** One key on disk, for good, for each such write. After an upgrade or a snapshot, a replica reads the leaves that are not indexed once, in the course of applying.

**Test.** `go test ./internal/node/ledger/state -run 'TestAnExpiredWrite|TestADatabaseWithNoIndex'`, and
`go test ./internal/protocol/rules -run 'TestAnExpiredWriteForAJob|TestAnAmendmentThatWasMade'`.
