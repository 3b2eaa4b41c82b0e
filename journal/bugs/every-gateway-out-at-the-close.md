# Voters with tickets were lost if every gateway was out at the close

**Showed.** In the simulation. The only gateway fails 50 ms before the close. Version 2 lost nobody if it was back within 10 s. Edition 3 bore only 1.5 s. The result warned.

**Cause.** With no live gateway, a poll was sealed at its close + W. [The design](../edition-3.md) chose that over waiting until the close + G.

**Fix.** While no gateway has been live for W, and a run of one is still remembered, the seal waits up to 15 s, as version 2's did. A network whose gateways are long gone still seals at the close + W.

**Cost.** Such a seal waits even if no voter is missing, since the ledger cannot tell. So the lab's checker allows it: if every gateway was out, the seal is due 2 s after one has been back for 3 s, or after the close + 15 s. With any one gateway up, its limits are as they were. `TestAGatewayThatHasShutItsDoorClearsNoPoll` and `TestALoneReplicaSealsWithNoGatewayLeft`, in which every gateway stops, now allow 15 s for 3. The second has a longer G, so that this is not what seals it.

**Test.** `go test ./internal/lab/sim -run TestTheOnlyGatewayHasTime`.
