# A liar's false start of a snapshot cost an honest peer its turn

**Showed.** One peer sent a true proof and a few false bytes, and broke off. The next peer sent the true rest, and was logged as having sent a bad snapshot, and passed over.
Among three replicas a liar that is asked first could so keep a replica from coming back, round after round, which it could not before transfers resumed.

**Cause.** The digest is of the whole file, and its failure was laid on whoever had sent the last of it.

**Fix.** If a transfer that resumed fails its digest, the same peer is asked once more, for the whole.

**Cost.** In that case the state is fetched twice. A liar can still waste a part that honest peers had sent.

**Test.** `go test ./internal/node/ledger/replica -run TestAFalsePartCostsAnHonestPeerNoTurn`
