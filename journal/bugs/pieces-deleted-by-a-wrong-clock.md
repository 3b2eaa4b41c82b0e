# A wrong clock alone deleted pieces, and stopped the renewal of keys

**Showed.** A member started with a clock 40 days fast, and reached one replica of three for five seconds. It deleted the pieces of a poll
that had just ended, and dated its next key 40 days ahead.

**Cause.** Erasing waited for the ledger's time and the machine's. But until k replicas correct it, the first is the second.

**Fix.** The ledger client says whether k replicas have ever agreed with its time, and an operator asks until they have. Until then no
moment counts as past, so no piece or key goes, no poll is left out of a hand-over, and no key is renewed for its age. A key that is dated
in the future is due.

**Cost.** One call to each replica at a start. An operator that has not reached k of them keeps all that it has.

**Test.** `HEAVY=1` `go test ./internal/node/operator -run TestBugAWrongClockAloneDropsNoPieces`, which builds the product with a fast
clock. These always run: `TestNoPieceIsDroppedUntilTheLedgerHasToldTheTime`, `TestAKeyDatedByAFastClockIsRenewed`, and
`TestTimeIsNotKnownOnOneReplicasWord` in net/ledgerclient.
