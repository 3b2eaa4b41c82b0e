# A final poll's notes were read stale

**Showed.** One read showed 40 voters left in line, and a later read, of a replica that was cut off, showed none.

**Cause.** A final record never changes, so `GetJob` asked no quorum for it. But it added the poll's notes, which gateways may log for an hour after the seal.

**Fix.** While the replica's own state still awaits a note for the poll, it catches up with a quorum before it reads them. Once it has every note, or
has applied an entry from after that hour, they can no longer change.

**Cost.** One round trip for a read with proof, for at most an hour, of a poll whose seal cut off a gateway that has logged no count. A replica with no quorum answers it with `Unavailable`.

**Test.** `go test ./internal/node/ledger -run TestBugAFinalPollsNotesAreReadStale`.
