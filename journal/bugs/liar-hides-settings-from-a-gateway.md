# One replica could hide new settings from a gateway

**Showed.** By reading, in [a review](review-3-gateway.md), and then with stand-in replicas. A gateway whose statuses all came from a liar never asked for the settings, and so never relayed for a gateway that they had added.

**Cause.** It asked only when a status said that they had changed, and it reads those from the leader and from one other replica, which may be the same.

**Fix.** It also asks every 30 s, of each replica in turn. It still changes nothing without proof.

**Cost.** One small call from each gateway every 30 s.

**Test.** `go test ./internal/node/gateway -run TestOneReplicaCannotHideNewSettings`, which fails without the fix.
