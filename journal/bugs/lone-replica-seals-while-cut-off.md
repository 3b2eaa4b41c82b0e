# A lone replica that was cut off sealed polls over their voters

**Showed.** In 21 of the first 3,600 simulated schedules of edition 3. A network's only replica was cut off for over W. It named every gateway as absent, and if the cut spanned the close, it sealed the poll
without voters who had tickets: 39 of 40 in one test. Cut off just after the total, it blamed every member. [Version 2 had mended this](lone-replica-sealed-on-every-line.md).

**Cause.** A replica with no peers never loses its leader, so it sees no outage. Version 2's summons and its `Unheard` command went by the list of gateways that held polls, which edition 3 leaves empty.

**Fix.** Package `ledger/solitude` has the summons, apart from the holds. It does not count calls from the replica's own box. `Unheard` now keeps the gateways' runs live too.

**Not chosen.** Never to seal for silence with one replica is one line. But the seal then waits until the close + G whenever the gateways are dead, and members are still blamed.

**Cost.** As in version 2, a lone replica that [outlives every gateway and member](lone-replica-outlives-everybody.md) takes that for its own cut.

**Test.** `go test ./internal/lab/sim/... -run 'LoneReplica|NoKindOfOutage'`.
