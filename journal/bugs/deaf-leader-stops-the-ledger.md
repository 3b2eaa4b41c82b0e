# A leader that cannot hear its peers stops the ledger for up to about 3 s

**Showed.** In the outside check, at 4 of 5, with the leader's incoming peer links cut. A poll's failure was first seen 2.9 s after its stamp, where 2 s is promised. Nothing was lost.
In the core's simulation, too, it can take over 2 s until another leads.

**Cause.** Its heartbeats still go out, and keep its followers loyal. It looks for a quorum only every 1.5 s, and steps down after a whole such period without one.

**Fix.** Open, and not tried. It could step down sooner, at the risk of more elections on starved machines.

**Cost.** None so far.

**Test.** `go test ./internal/node/ledger/replica/core -run TestBugADeafLeaderStopsTheLedgerForOverTwoSeconds`, expected to fail.
