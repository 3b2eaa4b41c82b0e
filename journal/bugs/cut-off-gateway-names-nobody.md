# A gateway that was cut off from the replicas named nobody, and lost its slow voters

**Showed.** By reading, and then in the simulation and on real processes. It came with [the naming of voters](slow-voter-lost-with-a-gateway.md): such a gateway went on giving tickets,
and the seal waited 3.4 s for them, where the default window had given 15. A round that only one replica had missed did the same, since any replica may seal.

**Cause.** Names had one way to the replicas, and nobody looked whether they had arrived.

**Fix.** If some replica has not answered a round in 0.1 s, the gateway hands its names to two other gateways, which name them too. It uses the streams that those keep open to it,
so it need not be able to dial anybody. Refusals are not handed on: a refused voter goes to a second gateway anyway.

**Cost.** A fifth method on streams. While a replica is down or slow, each round near a close is one more small call to two gateways, and a round at each. That was not measured in a rush.

**What is left.** A gateway that only voters can reach, or a poll's own, which no gateway dials. Its voters now [set out sooner if their link is slow](slow-ticket.md), which covers round trips of 1.1 s, where it was 0.6.
No fix can cover more. Three round trips of 1.2 s do not fit in 3.4 s, and the replicas hear just what they would of a dead gateway with no voters, for which the seal is due after 4 s (`TestBugASealThatWaitsForTicketsIsOverdue`).
`TestBugASlowVoterWhomNoGatewayCouldNameIsLost`, now with round trips of 2 s, is expected to fail. Such a voter is not told "in line", and the result has the warning.

**Test.** `go test ./internal/node/gateway ./internal/lab/sim -run 'CutOffGatewayCouldNotName|CutOffFromTheReplicasLosesNo'`. Both fail without the fix.

**Gone with version 2's holds.** [These tests](../old-path-tests-ledger.md) guard against the same harm.
