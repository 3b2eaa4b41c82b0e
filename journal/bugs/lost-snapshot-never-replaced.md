# A leader that lost its snapshot never got another

**Showed.** With a state that takes over 2 s to write, one flipped bit in the leader's `SNAPSHOT` had every replica write drafts without a pause. None was
signed, and no log was compacted.

**Cause.** The pause between savepoints went by the size of the leader's own snapshot, which was then zero. A replica gives up its draft at the next savepoint.

**Fix.** The pause doubles after each savepoint that leaves some replica still asking, up to 34 minutes. So it outgrows the time that a draft takes, whether it is the
leader that asks or a follower with a slow disk.

**Cost.** A liar that asks for ever could make an honest replica [wait that long](liar-spaces-out-savepoints.md) for its new snapshot.

**Test.** `go test ./internal/node/ledger/replica -run TestALeaderThatLosesItsSnapshotNeverGetsAnother`.
