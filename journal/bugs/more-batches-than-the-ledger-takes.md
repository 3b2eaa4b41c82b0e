# Gateways offered the ledger more batches than it could take

**Showed.** Five replicas 80 ms apart collapsed beyond some 3,000 batches a second. In a model of one gateway with 300 polls, each batch waited 4.5 s at the ledger.

**Cause.** A gateway held batches back only when it was short of processors itself. Each poll could have three under way however long they waited, so the ledger's queue grew with the polls and the gateways.

**Fix.** Once a batch has waited a second while others were being taken, a gateway keeps no more under way than the ledger takes from it in three quarters of a second, and at least 64. Its batches grow instead.
In the model the wait is then 0.75 s. Answers that are late after an outage do not count. A network can also [refuse polls](../../docs/settings.md) beyond a number of batches a second.

That left real replicas to senders that hold nothing back. Thousands of batches were then on their way to the log at once, before every heartbeat, and one late probe sent them all to a second replica.
So a replica now works on a second's worth, keeps the rest waiting and says that it is swamped; and a client has at most 512 under way. Three replicas on one core, offered twice their best rate for 30 s:

| Build | Best, a second | In each 5 s | Elections | Another's write waited | Well again after |
|---|--:|---|--:|--:|--:|
| version 2.0's replicas, with the mended client | 689 | 94 to 509 | 0 | 8.5 s | 5.2 s |
| the gateways' limit alone | 438 | 0 to 157 | 3 | 27 s | 6.3 s |
| the replicas' limit without the client's, twice | 392; 459 | 288 to 490; 61 to 251 | 1; 1 | 2.5; 5.3 s | 8.2; 7.0 s |
| both, twice | 538; 352 | 351 to 840; 262 to 521 | 0; 0 | 2.7; 1.4 s | 1.2; 1.3 s |

**Cost.** Under such a load voters wait in line at the gateway, in place of the ledger. A replica that needs over a second to commit takes 128 batches at a time.
A sender that ignores both limits, and has a gateway's key or its own committee, can still halve the rate of so small a ledger.

**Test.** `go test ./internal/node/gateway/line -run 'TestBugGatewaysOffer|WaitedOutAnOutage'`, `go test ./internal/node/ledger ./internal/net/ledgerclient -run 'SecondsWorth|NeitherDistance|OnlySoMany'`,
and on real replicas `HEAVY=1 go test ./internal/node/ledger -run TwiceItsRate`.
