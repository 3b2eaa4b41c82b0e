# Nodes with `ledgers` never found a replica that had moved back

**Found by.** An independent test of the operator's tools.

**Showed.** Two of three returned to their founding addresses, and no vote got a receipt.

**Cause.** An address in `ledgers` may be a private way to the founding one, so it was never left for that.

**Fix.** Once the replicas have named the given address as the replica's own, it is no private way, and any report is followed.

**Cost.** A node that first starts after the move back, with the old `ledgers`, still cannot tell. Its setting must be mended.

**Test.** `TestAReplicaIsFollowedBackToItsFoundingAddress`
