# Gateways that lag get more requests, and so lag more

**Open.** It breaks the promise that overload costs only time.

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

**Test.** `TestBugVotersSendEverMoreToGatewaysThatLag` gives that table, and is expected to fail. It shows the cause, and not the collapse.
