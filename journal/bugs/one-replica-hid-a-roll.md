# One replica could still be both witnesses of a roll, and of a quick audit's slices

**Showed.** With one false replica of three, a gateway passed on an answer with no roll, which clients read as the poll's first size. Voter
numbers are given out by that. It also passed on that replica's summed slices, by which a quick audit judges shares.

**Cause.** The gateway skipped its agreement on the roll if the first answer had no record. Slices were never agreed, though clients take them
on the word of two gateways, which may have asked the same replica.

**Fix.** The agreed roll is put in whatever the first answer lacks. Summed slices take Q replicas.

**Cost.** Every replica sums the slices for a quick audit, and it needs Q of them in reach. Not timed.

**Test.** `go test ./internal/node/gateway -run TestOneReplicaCannotHideARollOrFalsifySlices`
