# Gateways offered the ledger more batches than it could take

**Showed.** Five replicas 80 ms apart collapsed beyond some 3,000 batches a second. In a model of one gateway with 300 polls, each batch waited 4.5 s at the ledger.

**Cause.** A gateway held batches back only when it was short of processors itself. Each poll could have three under way however long they waited, so the ledger's queue grew with the polls and the gateways.

**Fix.** Once a batch has waited a second while others were being taken, a gateway keeps no more under way than the ledger takes from it in three quarters of a second, and at least 64. Its batches grow instead.
In the model the wait is then 0.75 s. Answers that are late after an outage do not count. A network can also [refuse polls](../../docs/settings.md) beyond a number of batches a second.

**Cost.** Under such a load voters wait in line at the gateway, in place of the ledger. **It has not yet been tried on real replicas at twice their rate.**

**Test.** `go test ./internal/node/gateway/line -run 'TestBugGatewaysOffer|WaitedOutAnOutage'`.
