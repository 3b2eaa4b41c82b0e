# Replicas that stop applying can have the members of a short window blamed (open)

**Showed.** In the simulation, with more faults than are drawn. Two replicas of three stopped applying just as a poll was drawn, so no member could have a proof of the draw. With a key window of 4 s
the poll failed as `KeyGenTimeout`, and named live members. With 5 s or more it failed as `LedgerUnavailable`, rightly.

**Cause.** A replica counts as a signer until it is about 2.5 s behind, and only then does [the outage](lagging-signer.md) begin. Members are spared if outages took half of their window.

**Fix.** Open. A shorter allowance would stop the ledger's time whenever a needed replica is slow for a moment, which in a rush is often.

**Cost.** None so far. A network's least window is 10 s by default, so it takes a lower setting or a late draw. No miss is counted for a window of under a minute.

**Test.** `STRICT=1 go test ./internal/lab/sim -run TestBugReplicasThatHangInAShortWindow`, which is expected to fail.
