# Operators were left behind for good when all the replicas moved

**Showed.** Three replicas were replaced at new addresses as the runbook says, each a few seconds after the last was ready. Two minutes later none of five operators had found the ledger, and all were away.

**Found by** the tester of operations, in the fourth session.

**Cause.** Addresses came only with the status, which an idle operator asks for about twice a minute. Once every address that it knows is dead, it has nobody to ask.

**Fix.** A watch's next response has the addresses whenever they have changed, so within 2.5 s. They are leads, as those in a status are: a route moves only on that replica's own word.
The same case, and one with no pause at all between the replacements, left nobody behind.

**Left.** A node that is off or cut off throughout needs its `ledgers` setting, as the runbook says.

**Cost.** A new field, `addresses`, which older builds ignore. It is empty unless a replica has moved.

**Test.** `go test ./internal/node/ledger -run TestAWatchFollowsReplicasThatAllMove`
