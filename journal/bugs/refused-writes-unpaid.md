# The cures for refused writes gave strangers work that they did not pay for

**Showed.** A revocation for a poll that had ended, of a thousand revoked voter numbers, was charged as any small request and waited for no turn, whoever had signed it.
A write that a replica refused was sent on to every replica, and its caller was charged for one.

**Cause.** Such a revocation is answered from the disk. Each voter number was looked up, and its leaf decoded, though one leaf may list all thousand. And a gateway needs Q signatures for a refusal.

**Fix.** The revocation is charged by its length, and a long one takes its turn in the lane. Each leaf is decoded once. The gateway charges a write's size for each replica that it offers it to.

**Cost.** A refusal costs its caller n + 1 requests of a gateway's rate. The load that either could cause was not measured.

**Test.** `go test ./internal/node/ledger -run TestCostlyReadsAreChargedAndWaitTheirTurn`, and `go test ./internal/node/gateway -run TestAWriteThatIsOfferedToAll`.
