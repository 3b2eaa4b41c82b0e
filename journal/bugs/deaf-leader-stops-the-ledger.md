# A leader that could not hear its peers stopped the ledger for up to about 3 s

**Showed.** In the outside check, at 4 of 5, with the leader's incoming peer links cut. A poll's failure was first seen 2.9 s after its stamp, where 2 s is promised. Nothing was lost.

**Cause.** Its heartbeats still went out, and kept its followers loyal. Raft looks for a quorum only every 1.5 s, and steps down after a whole such period without one.

**Fix.** A leader sends no heartbeat while it has heard no majority for 0.7 s, and steps down after 1.2 s. Time in which it was not running does not count.

**Cost.** An election if a majority stands still for 1.2 s while the leader runs, where that took 1.5 to 3 s. Followers bear only 0.8 s of a leader's silence.

**Test.** `go test ./internal/node/ledger/replica/core -run 'Deaf|KeepTheirLeader'`: `TestADeafLeaderStopsTheLedgerForOverTwoSeconds`,
and `TestTheLedgerGoesOnWithinTwoSecondsOfItsLeaderGoingDeaf` at 80 ms round trips.
