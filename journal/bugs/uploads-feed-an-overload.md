# Voters' further uploads fed an overload

**Showed.** In `rush-4`, gateways spent a third of the nodes' processors on reading uploads, until after the seal. A ballot of the surge went to all four gateways, and again every 10 s while it waited.

**Cause.** A voter took 0.4 s of silence for a dead gateway, and 10 s in line for a lost one. A busy gateway looks the same, and each further upload made it busier.

**Fix.** In Go, in JavaScript and in the simulation:
- While one of two gateways is silent, a third gets the ballot only once it has answered a *knock*, which has no body. One that is short of processors answers 2 s late.
- A gateway says "in line" again every 7 s, and the voter then does not upload again.
- When one of two gateways that have the ballot says that the poll has ended, the other has 4 s to agree before a third is asked.

**Cost.** With two gateways silent, the third upload begins a round trip later, or 2 s later if that gateway is starved. If one gateway ends a poll falsely and the other then dies, the third is asked 4 s later.
A version 2.0 gateway refuses a knock, which counts as an answer, and does not repeat itself.

**What is left.** In the last 5 s of `rush-4`, where "in line" takes 2 s and more, a ballot still goes to about three gateways. See [the runs](overload-fails-polls.md).

**Test.** `go test ./internal/net/voter -run TestStories` ("all are busy" takes two uploads), `go test ./internal/node/gateway -run 'Knock|EveryTenSeconds'`, and `go test ./internal/net/rpc -run StillInLine`.
