# The state in a snapshot did not resume

**Showed.** A link that broke more often than the state took to send never brought a replica back. It was sent 147 times the snapshot's size in 15 s.

**Cause.** Only the leaves resumed. Each attempt first sent the whole state again, and that grows with every poll.

**Fix.** What has come stays in `snapshot.partial`, through restarts too. The next request names its digest and size, and any peer with the same snapshot sends the rest.
The digest of the whole is checked before it is used, so a false part only costs a new start. A state that is whole is kept while its history is still to come.

**Cost.** The file is read once more. An older peer ignores the offset, which fails that check, and the next attempt starts from nothing. So does one after a new savepoint.

**Test.** `go test ./internal/node/ledger/replica -run TestTheStateOfASnapshotDoesNotResume`, and `TestATransferGoesOnAfterARestartAndAFalsePartIsDropped` in `replica/snapshot`.
