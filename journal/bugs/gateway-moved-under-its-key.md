# The settings could move a gateway to an address at which it takes no members

**Showed.** By reading. A gateway that the genesis names takes members only at its address there. `settings propose` accepted its key with another, and that gateway would then have certified nothing.

**Found by** the tester of ballots, in the fourth session.

**Cause.** The runbook says that a gateway which moves needs a new key, and nothing checked it. The gateway's own check keeps a stranger's relay from replacing members' streams, and stays.

**Fix.** `settings propose` refuses a key that the genesis or the present settings list at another address. The ledger still takes a proposal that was edited by hand: to refuse it needs an edition.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestAGatewayCannotBeMovedUnderItsKey`
