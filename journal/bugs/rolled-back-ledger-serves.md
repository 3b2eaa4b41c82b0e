# A ledger whose disks were all rolled back served its old state

**Showed.** A lone replica, or all three of three, came back on old data folders. They gave old balances, confirmed transfers that could never be signed, and served polls
as Failed that had been Complete.

**Cause.** Only signing knew of the floor. The gate could not compare a Merkle head with a log that it had yet to apply.

**Fix.** The floor also notes an entry that was committed when it was written, and the gate opens on no shorter log. Whatever was cosigned so keeps Q replicas at the
gate, and the rest have no majority, even if their own floors show nothing. For floors that have no entry yet, a replica also checks its head against its floor after its
first barrier. Both simulations give the gate that entry.

**Cost.** Two more blocks in `keys/floor`, under the same sync. Such a ledger is down until its keepers reset it, as the documents always said.

**Test.** `go test ./internal/node/ledger -run TestARolledBackLedgerServesNobody`
