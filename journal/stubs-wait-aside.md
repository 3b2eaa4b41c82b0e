# Stubs wait aside

**The problem.** [A backlog near a close starves its own ballots](bugs/backlog-near-a-close.md), and rations of room had only narrowed that.
Two gateways on one core take 1,300 ballots a second with 30% of it idle. When 3,000 voters a second came in the last 10 s, they gave 130 to 230, and read 4,000 stubs a second.

**Why voters try up to 14 gateways.** One who has heard two long pauses adds a gateway after 16, 24 and 32 s. One who hears nothing adds them after 2, 3 and 4 s, and so reaches 12 in 44 s. That is what gets a voter past gateways that hang, so it cannot be slowed.
A gateway that lags is silent, and its lag is then fed by those stubs. A voter who does get room has their upload wait out the whole lag again, and goes on widening meanwhile.

## The options, in the model

These are from `lab/crowd`. In the first column 20,000 voters come in 5 s to twelve slow gateways, and their ballots need 20 s. The second is `nation` in small: twelve gateways at 63% of their best rate, whose boxes take half of the load for 40 s, with the close at 100 s and the last moment at 130.

| Design | Seconds to 99% of the receipts; the worst ten seconds, of the best rate | Voters never counted, of about 62,000 |
|---|--:|--:|
| Requests in order, as before | 147; 4% | a quarter |
| Room for every stub | sealed without 14,000 | 19,351 |
| Clients slow down after the close | 122; 5% | 19,555 |
| And a stub costs half if its voter has gone | 86; 6% | 16,384 |
| Room for every stub, and those cost a tenth | 70; 15% | 10,518 |
| Stubs wait in their handlers, at 45% of their cost, with no bound on memory | 65; 9% | 10,011 |
| The same, with 16,000 places for each core | 107; 5% | 16,602 |
| Uploads pass stubs | 45; 37% | 3,841 |
| **Uploads pass, and moot stubs cost a tenth** | **34; 57%** | **none** |

With the last, the rate was the same at three and at ten times the load, and with two gateways or twelve: 62 to 65% of the best. The rest goes on the two or three stubs that each voter still has served.

**Wrong guess:** that a cheaper handler would do. In a profile, signatures and tickets were an eighth of the time, and most of the rest was the server's own work on HTTP/2, before and after the handler. So a stub must wait before the server has parsed it.

## The design

Package `siding` lies between a plain connection of HTTP/2 and Go's server. It keeps a stub as dated bytes, and lets two other requests pass each. It drops one whose voter has hung up, but only if they are counted or their poll has ended.
Any other may hold the only date from before the close, and its voter is owed a warning.

- Streams get new numbers, and headers are written out in full, since both depend on order. Dropped data is made up for by as much on a closed stream, for which the server returns the window. Everything else stays the server's.
- A server of our own would also have made live stubs cheaper. It was not built: it would face the public, and have to repeat all of Go's defences.
- Stubs that wait aside hold seals and count as a break, as unread bytes do. They do not stop room, and lengthen no pause.

## On real nodes

The gateways shared one core, and the other nodes two, on a machine that others kept very busy. Voters used the unchanged client of version 4.0 on shared connections. Each cell is one run.

| Case | Before | With stubs aside |
|---|--:|--:|
| Two gateways, 80 ms from the keepers, and 30,000 voters in the last 10 s: the last receipt; the worst ten seconds | 55 s; 140 a second | 36 s; 770 |
| Twelve, and 20,000 in 5 s, 30 s before the close: the last receipt | 80 s | 60 s |
| Twelve, and 20,000 in the last 10 s, who have 100 s more | 14,373 never counted | all counted in 70 s |

In the first case, a build whose pauses lasted as long as the stubs' lag took 55 s too: that line ends suddenly, once the rest of it is moot, and the gateways then idled.

The finished build was also run on the two gateways, whose best in a ramp was 1,300 a second:

| 30,000 voters | The last receipt | The worst ten seconds, until nine tenths had receipts |
|---|--:|--:|
| In 6 s, far from the close | 45 s | 680 |
| In 2 s, just before the close | 38 s | 690 |

So about half of the best rate is kept at worst, and 50 to 65% overall. **With twelve busy loops beside the twelve gateways, the first crowd still lost 11,000 voters.** Stores then took many seconds. Its control was not run.
After a restart, two gateways gave 35,000 receipts in 100 polls within about 2 s of their control's 37.

## Cost, and what is left

- A stub waits longer than it did, since ballots have most of the time. So do its ticket, and the seals of other polls, for up to V.
- Each byte is copied once more. The sorter takes 4 to 8% of a gateway's time, with the reading that it took over. At 1,000 ballots a second, two runs had 0.46 and 0.59 ms a ballot, and two without it 0.57 and 0.61, so any cost is lost in this machine's noise. A third fell to a quarter of that rate, with idle keepers, while the machine's disk was congested.
- At first only plain HTTP/2 was sorted. [The rest came later](#on-tls-and-behind-nginx).
- 80% of the best rate at a close is out of this design's reach: near a close every voter has two stubs served, at 0.2 ms each, beside 0.55 for the ballot.

## On TLS, and behind nginx

Those are how the product is shipped, and both still read in order.

**TLS.** Go's server reads a TLS connection by itself. So the listener now does the handshake, and gives the server plain bytes, which are sorted like any others. A second server, or the one in `x/net`, would have done too, at the price of a goroutine or of a second copy of HTTP/2.
Each connection of HTTP/2 has a sorter, and so one more goroutine, since none can begin half way.

**nginx** has a connection for each request. One whose bytes begin a stub waits in a line of its own, which has every fifth turn. It is dropped if it is moot and has been hung up on.
Two limits that were meant for strangers also applied to the proxy: 2,000 new connections a second, and 8,192 in all. It now has any rate, and all 32,768 places. Its stubs may take three quarters, which leaves places for uploads, and is below the 28,000 ports that Linux gives it. The gain of each was not measured apart.

Each cell is one run, with the gateways on one core of a very crowded machine. Its speed moved by a third between runs.

| Receipts a second; the gateways' ms for each; voters lost | Before | Now |
|---|--:|--:|
| nginx, two gateways, 16,000 voters in 2 s, 4 s before the close | 382; 1.83; 1,747 | 818; 1.09; 0 |
| The same on shared connections of TLS | 628; 1.53; 8 | 885; 1.13; 0 |
| The worst ten seconds of those two | 140; 196 | 736; 862 |
| nginx, twelve gateways, 14,000 in 5 s, 5 s before the close | not run | 361; 3.08; 0 |

**A mistake.** At first TLS got worse: 362 and 462 a second, and 80 where each voter had their own connections. A stub has no date in the other line, and that lack was taken for the time of the handshake. So gateways seemed swamped.
Before that was found, the pace of pauses was blamed, and made to count the voters whose stubs were dropped, and the time that new voters took. With the mistake mended, those gave 758 and 788 a second, against 1,032 and 876 without. They were taken out.

**What is left.** A ramp on the same cores reached 1,615 a second, and a ballot took 0.7 ms. So a crowd at a close still keeps only 50 to 65% of the best rate, since each voter has over two stubs served.
HTTP/1.1 over the gateway's own TLS is read in order, since its turns are taken beneath the TLS. Beyond their three quarters, nginx's stubs are turned away with no date, and results warn.
A crowd with its own connections that needs more handshakes than there is time for before its close is still too late, with a warning.

## What else gateways did to `nation`

**Idle processors.** One gateway of four cores was sent stubs without end, on 256 connections. It left a third of them idle, as in `nation`, and served 21,500 a second, or 22,900 before the sorter.
Turns were given when a reader found the process idle, or by a timer. Readers come back while their handlers still run, so the last handler ended with nobody to see it, and the timer took a millisecond.
A request that ends now has turns given too. The cores were then 98% busy, and it served 28,700. Each is one run.

The rest were found by reading, and their gains were not measured.

- **Questions about voters who linger.** From 30 s before a close, every voter has a stub at a second gateway. If their receipt took over a second, that gateway made two calls at each of three replicas, to learn whether they had been refused. With 600 polls, few shared a call. It now waits W and its lag, until 2 s before the close.
- **Stubs that their rows had overtaken** cost the same six calls, though one replica's receipt proves itself. They now cost one.
- **The large poll's share.** From 0.4 to 3 s behind, a gateway gave room for 32 ballots a second, less those that came unasked. Near a close only a large poll's voters ask, so they got almost none. They now get room for one request in eight.
- **Not changed:** when the ledger is the limit, shards with a backlog get equal windows. To favour the large poll would take from the small ones. `/metrics` now shows the windows.
