# A member that had left a hung replica went back to it for a proof

**Showed.** In the simulation, once its members had the log proved at the start of each watch, as real ones do. The leader's disk hung just before a draw. With a key window of 5 s the poll
failed as `KeyGenTimeout`, and named two live members.

**Cause.** The hung replica ended their watches, and they began new ones elsewhere. But a member reads no news until it has had the log proved, and it asked its usual replica for that. That
one still passed its probes, and kept the call for 5 s.

**Fix.** It asks the replica that it watches, which has just shown that it is up to date.

**Cost.** None.

**Test.** `go test ./internal/node/operator -run TestTheLogIsProvedByTheReplicaThatIsWatched`, on real processes, and `go test ./internal/lab/sim -run TestDealingsGetPast`. Both fail without the fix.
