# A backlog near a close starves its own ballots

**Mended, up to the room for stubs that wait, but not for HTTP/1.1 over TLS.**

**Found by** [`nation`](../nation.md#the-whole-again), which lost 1.9 million owed voters, and on one machine by an independent test of version 4.0.

**Showed.** Twelve gateways share one core. 20,000 voters come in 5 s, 30 s before the close, and the last moment is at 95 s. Each voter goes on to 11 gateways and sends 16 requests, receipts fall to about 120 a second, and thousands are not counted.
The same crowd, further from its close, is counted in 54 to 75 s.

**Where the gateways' time went,** just after the close: 27% on HTTP/2 frames, 17% on stubs, 18% on knocks at each other, 20% on calls to keepers, and 11% on ballots.

**Cause.** Near a close a waiting voter tries every gateway, so the work is voters times gateways. Nearly every stub got room, so voters heard no pauses, and uploaded several times. A gateway that had yet to read its voters had paused nobody, so it did not take itself for overloaded, and sent stores of two or three ballots. And slow knocks multiplied.

**Fix.** [Uploads pass stubs](../stubs-wait-aside.md), and the stubs of voters who have been counted and gone are dropped unread. That has the measurements. The rest of this entry is the first mend, which serves any connection. It is all at the gateway, so older clients gain too.

- A gateway that is behind keeps its stores large.
- One that is W behind gives room for one request in eight, and once a second to any poll. It lets 1,024 uploads wait for a shard before it refuses one.
- While its callers wait for W it knocks only at its own URL. The rules take no word about others from a gateway with so long a break, and the result warns.

Three runs each, in turns, beside five other runs on a machine of 32 cores whose host took up to a tenth of its time:

| | Voters with no receipt, of 20,000 |
|---|--:|
| Version 4.0, whose first runs did not start | 5,289; 4,740; 3,769; 4,536 |
| All but the knocks | 3,504; 6,048; 67 |
| **All** | 0; 16; 0 |

An earlier prototype of the same measured each part alone, in single runs on a busy machine: the knocks left 0 and 401 voters, the room 4,712, the uploads 9,171 and the stores 6,503, against 3,655 to 12,129. So the knocks are most of the gain here. A twelfth of a core makes them dearer than on real machines.

**Tried.** Having a client whom two gateways hold add one more only each 30 s lost 2,267 alone. It also weakens the promise that one honest gateway is enough, and does nothing for older clients.

**Cost.** A swamped gateway gives no evidence about the others' URLs, or its own link. Its results already warn.

**What the first mend left.** The prototype still lost some 5,000 on a host at two thirds of its speed, and 16,000 when the crowd came in the last 10 s. Beyond a minute of lag, voters hang up before each answer, and the gateway works for nobody. Large gateways are not measured.

**Tests.** `TestASwampedGatewayGivesRoomInProportionToWhatItReads`, `TestASwampedGatewayRefusesFewerUploads` and `TestAGatewayWithALongBreakKnocksOnlyAtItsOwnURL`.
`TestABacklogNearACloseKeepsHalfOfTheBestRate` plays the crowd in the model, and package `siding` has the tests of the sorting. `TestABacklogOnAConnectionForEachRequestDrains` and `TestABacklogNearACloseDrainsAtGatewaysOfHalfTheSpeed` are in the model too.
`TestBugABacklogThatIsReadInOrderStarvesItsBallots` is expected to fail, for HTTP/1.1 over a gateway's own TLS. `lonestub_linux_test.go` and `secured_test.go` in `net/limit` have the real readers.
