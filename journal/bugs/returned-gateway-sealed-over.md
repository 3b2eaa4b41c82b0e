# A gateway that was back, and heard, could be sealed over for half a second more

**Showed.** By reading, and then in the core. A gateway returned just before the seal's wait for it ended. The leader had heard it, and sealed the poll on its lapse all the same, which loses its line.

**Cause.** A replica that hears a gateway again only stops saying that it is silent. Its peers went on believing its last word for 0.5 s, and among three replicas two such words are a quorum without the leader's own.

**Fix.** A replica uses no lapse that ends before it last heard that gateway itself.

**Cost.** A gateway that only the leader can hear may put the seal off until the others' next word, a tenth of a second, or at worst until a follower proposes it.

**What is left.** A seal that had been proposed already goes ahead, as in seed 700797 of the simulation. That is [the slow ticket](slow-ticket.md).

**Test.** `go test ./internal/node/ledger/holds -run TestAGatewayThatIsHeardAgain`, which fails without the fix.
