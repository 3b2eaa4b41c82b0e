# Nodes did not find replicas that had moved

**Found by.** An independent test of the runbook.

**Showed.** After three of four had moved, restarted boxes never served, and a poll failed. After a reset with loss, no gateway or operator reached the replicas.

**Cause.** A starting box needed Q replicas before it made the one call that tells of moves. Each era's client began again from the charter's addresses. An address from `ledgers` was never left, and a list from before the roster grew stopped the node.

**Fix.** A box asks for a status until it has joined. A client takes over the addresses that the last one had found, by key, unless the charter gives a new one. An address from `ledgers` is left once it fails, though never for the founding address, since it may be a private way there.

**Cost.** Four small calls a second from a box that has yet to join. A node that starts with no right address still needs `ledgers`.

**Test.** `go test ./internal/node/ledger/handover -run 'HaveMoved|MovedReplicas'`, and `TestAReplicaIsFollowedFromAnAddressInTheSettings` in `net/ledgerclient`.
