# Gateways that lag get more requests, and so lag more

**Narrowed in version 3.1, and [mended in version 4](../voters-wait-at-two.md) up to the loads given there. `nation` [still fails](../nation.md#version-4).** It broke the promise that overload costs only time.

**Showed.** In [`nation`](../nation.md#the-whole), with 32 gateways of eight cores. They were 35 to 50% busy at 41,000 ballots a second, and about 70% once one poll's voters had to wait.
Then the leader's keeper died. Receipts fell for the rest of the run, to about 14,000 a second, even after the load was back to 41,000. Boxes were by then about a fifth busy.

**Cause.** A gateway reads each connection in order, and one that lags looks like one that hangs. So a voter tries more of them, [ever more slowly](voters-try-every-gateway.md), but with no bound.

| Gateways lag by | 0 | 2 s | 5 s | 45 s |
|---|--:|--:|--:|--:|
| One voter's requests | 1 | 4 | 8 | 32 |

Late in the run a gateway answered about 520 uploads and 3,900 stubs a second. Most of those stubs had lain unread until their voter was counted. Refusing them is not cheap enough, since most of the cost is HTTP.
It had about 500 ballots in hand, and all 576 of its connections were waiting for a turn to be read.

**Not tried,** since nothing was left with which to test it at that size:

- Capping the silent gateways that a voter waits at. That lets so many liars shut a voter out.
- Dropping a request before its handler starts, if the bytes that were read ahead already cancel it.
- Longer turns. The machines were still 30% idle, and only 256 connections have their writes buffered.

The lab's voters share connections, as behind a proxy. Phones with their own may fare differently.

**Remedy.** With 2.5 times the gateways for each voter, and no poll overloaded, the same faults delayed no receipt by over 3.4 s. Nothing between was tried.

## In version 3.1

A model shows the collapse: real policies, and 32 gateways that work in order. A stub costs a third of an upload, which is our estimate from that run's rates. All gateways stall once.
The table has how busy they may be, in steps of 5%, and still catch up within five minutes.

| Stall | Large polls, 11 s | 45 s | Small polls, 11 s | 45 s |
|---|--:|--:|--:|--:|
| Version 3.0 | 25% | 15% | 20% | 10% |
| The wait for one more gateway doubles, and unread stubs are not repeated | 40% | 25% | 25% | 15% |
| and one program casts all the ballots, and learns the lag from them | 65% | 50% | 65% | 40% |

`nation`'s voters were of the last kind. They took a second's silence for death while every answer that their own process got was 20 s late. It has not been run again.
Treating that lag only as a round trip, which is capped at 4 s, gave 55%, 40%, 50% and 30%.

**Cost.** Far from a close, a voter in a large poll waits 5 s for a third gateway if two hang, and 13 s for a fourth. In the last 30 s only the learnt lag applies.

**What is left.** A device that casts one ballot cannot tell 32 gateways that lag from 31 that hang, and is promised that one honest gateway is enough. So its requests must grow with the lag. They now grow by one as it doubles.
The old test asked that they level off, and was replaced by one of that bound. Only a cheaper way to drop a stale request would do more.

**Tests.** `TestGatewaysWorkOffAStall`, `TestVotersWhoCastAloneLetBusyGatewaysCatchUp` and `TestReceiptsRecoverFromAStallAtSeventyPercent`.
