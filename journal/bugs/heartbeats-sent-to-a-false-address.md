# A liar or a stranger could steer a gateway's heartbeats away from the replicas

**Showed.** One leader reported a new false address for each replica in every status. Honest replicas then truly signed that two gateways
were silent, and a poll was sealed on their lines with no mark. Once replicas had moved, a stranger did the same with calls that failed in
the transport.

**Cause.** A route went to whatever address was reported while its replica was suspect, and on to the next at any failure. Gateways and
operators share that code.

**Fix.** A route changes only on its own replica's word. A reported address is a lead, of which each replica has one, by its key. While the
replica is silent, a request for its status goes there on a connection of its own. The route moves only if the replica answers and names
that address, so a liar's tunnel to the true replica is no use. No failure moves a route.

**Cost.** A replica that has moved is found one handshake later. A liar can have a node dial one address of its choosing a second for each
silent replica.

The fix first made `doctor` call a moved replica unreachable, since it did not wait for that handshake. Now it does (`TestAMoveIsKnownAfterOneRound`).

**Test.** `go test ./internal/net/ledgerclient -run 'Candidate|Tunnel|MovesNoRoute'`. The first was rewritten, since it read the old route's
fields. With `HEAVY=1`: `TestOneLiarSealsOnTwoHonestGatewaysLinesWithNoMark` in `internal/lab/liar`, and
`TestBugAStrangerEndsAGatewaysHoldsOnceReplicasHaveMoved` in `internal/node/gateway`.
