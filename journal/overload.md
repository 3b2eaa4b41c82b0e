# Overload should cost only the excess

All figures are ours, from the workstation with AVX-512 off and the whole network held to a few cores by `taskset`. Other work ran on
its other cores, and its speed varied by about two from one quarter of an hour to the next. So they are single runs, and only
those side by side in a row compare well.

## The problem

In [an independent check](last-check.md#the-first-check-at-f47e9cb), `whale` and `rush-20` failed on a busy host: polls ended as `LedgerUnavailable` with no replica
under a fault. We had blamed a change to the backoff. That was a wrong guess. A busy host is a small machine, and `whale` on five cores
fails in just that way. `rush` on eight stopped at the 18th second with 130 polls unkeyed, and had not moved 100 s later.

We logged each replica twice a second: how late a sleeping goroutine ran (its *lag*), how many goroutines were ready to run, and the
round trip to its peers. The collapse had three steps.

1. **The fixed window of draws was sized for 32 cores.** Its 200 dealers on eight cores kept the ledger from committing for a second or two at a time.
2. **A replica treated its peers like anyone else.** A heartbeat passes through many goroutines, and up to 1,200 others were ready to run.
   Round trips on loopback reached 700 ms, and the quorum was lost.
3. **Everybody took slow for dead.** Probes timed out and were sent again, calls went to all three replicas, and the replicas ended 2,000 watches,
   which all came back. That load alone was enough to keep the quorum lost, so it outlasted its cause.

## What we did

| Step | Change |
|---|---|
| 1 | The window follows the leader's lag, as TCP's follows loss. Anchors give way to lag too. Jobs that can wait no longer are spread out. |
| 2 | A door keeps clients' requests waiting while the run queue is long. One goroutine looks after all waiting spares, where each had woken 50 times a second. |
| 3 | A late probe stays out and is not repeated. A *swamped* replica says so, and its callers then wait six times as long before they go elsewhere. It keeps its watches, and calls spares later. |

| | Before (`ab734c1`) | Steps 1 and 2, and the probes (`e59b001`) | With "swamped" (`9eeff78`; `46fed12` for `whale` and `rush`) |
|---|---|---|---|
| `whale`, 5 cores, at the same time | 99 of 150 polls get no key | | all keyed in 15 s; fails on its last ballots |
| `whale`, 7 cores | | | passes; worst key 6.5 s |
| `rush`, 8 cores, host slow | stuck from the 18th second | 295 complete and 5 fail; stopped before the verdict | |
| `rush`, 8 cores, host quick | worst tally 23.9 s; breaks promise 4 | | 9.5 s; breaks only the rule on receipts |
| `rush`, 10 cores | | | passes; worst tally 2.0 s |
| `rush-20`, 15 cores | | keys in 60 s, but the close collapses: 33.5 s | |
| two thirds of `rush-20`, 10 cores | | | 9.0 s, and no election |

At the close of `rush-20` on ten cores, which took 26 s in one run and over 10 in another, 5,000 requests waited at a door. Most were gateways
asking for the receipts of ballots that had come too late. A gateway now asks for 32 at a time. In one more run the queue was under 2,000, and
every result was in within 10 s.

It costs nothing when there is CPU to spare. On the quiet test machine, on 32 cores, `rush` alternately:

| | `ab734c1` | `9eeff78` |
|---|---|---|
| worst tally, s | 0.75, 0.81, 0.80 | 0.73, 0.89, 0.75 |
| worst key, s | 7.4, 4.4, 4.6 | 4.3, 4.4, 4.0 |
| CPU a poll, s | 2.39, 1.96, 1.96 | 1.84, 1.96, 1.81 |

The price is that a replica that is paused just after saying that it is swamped is left after 5 s and not 1.

The first door was one queue for everybody. A reviewer showed that one address could fill it: of 40 honest reads beside a flood, none was
answered, where all had been before. Addresses now take turns (`59d417c`), and all 40 are, in a median of 0.23 s against 3.1.

## Options that we did not take

- **Other signs of overload.** A job's time to its key, or a commit's, also grows with distance and slow disks, and would shut the window on a
  network whose operators are merely far away. Lag means one thing only.
- **Lag alone as the sign of being swamped.** A small network on a busy laptop lags as much, and would fail over slowly for nothing. It takes 200 waiting as well.
- **A door on connections, not requests**, would save the HTTP/2 work too. But a gateway's one connection would get the same turns as an idle
  operator's, and a peer could not be told from a client until its handshake was done.
- **Giving the replicas a higher priority** in the lab [works](pacing-draws.md), but mends the test and not the product.

## What is left

On a host that took a quarter of the CPU, [the next check](last-check.md#the-check-before-at-07919b3) had `whale` and `rush` pass. `rush-20` got every key and still failed.

Voters do not slow down. Half of `rush`'s ballots come in its last 11 s, and with fewer than about ten cores some of them are too late.
While every replica is down, 2,000 operators spend four cores or more on trying to connect. [One attempt](coming-back.md#what-did-not-work) to lessen that failed.

A probe that is lost, and not just late, is given up when its server moves, or answers a later request. If no request goes there, because
other servers are well or because the probe is a voter's of a gateway, it can still keep its server last in line for 8 s. And one replica's word
that it is swamped slows a caller's leaving of any replica, for up to 5 s. Both were found by reading, and not measured.

## How the ledger's pacing was tuned in version 3

Each draw sets a committee to work, and brings megabytes of dealings. So the leader holds draws back while a window's
worth of dealings is on its way. The window is counted in slices, of which a poll at 6 of 10 has 60. It begins at 800, and
widens to 2,000 unless the leader *lags*: has to wait 15 ms for a processor. Then it narrows, as far as 240. Beyond a round
trip of 15 ms it grows in proportion. A poll that has lacked dealings for 10 s no longer counts. No poll is held for more than
three quarters of its draw window (two minutes by default) or of its time to the close, or for more than half if that is under
20 s. But while the leader lags, a poll with over 20 s to spare waits for room until its deadline: to draw more would make no keys at all. Its key window begins only at the draw.

Gateways send bundles to the leader, and after a second to another replica too.
A gateway has at most 512 under way. Of those that it has checked, a replica works on as many as it has taken in the last second, or 128. The rest wait there, by turns among the allowances and their callers, and if they wait 2 s it is swamped.

A replica serves its peers first, and beats, the log's streams, and the network's own bundles and totals. While more goroutines are ready to run than four to a processor, other requests wait
in a queue, where they cost no processor time, and callers take turns. The metrics `lag_seconds` and `requests_waiting` show both.
A replica that lags by 25 ms with 200 waiting or watching is *swamped*, and says so in `GetStatus` and in its watches. Operators and gateways
then bear six times as long with its silence before they ask another, and probe it only after 4 s of that. It calls spares later, and has 20 s in place of 2
to catch up before it ends its watches. A replica that dies is still left at once.
An operator leaves a replica that is silent, or fails a probe, only for one that has just passed a probe, or after 30 s; and not while its watch waits to begin at a swamped one.
Nor, for two minutes, while the polls that its watch begins with are still arriving over a slow link.
While the ledger is swamped it sends each heartbeat only once. New connections' handshakes wait in the queue too, but for those of peers, and callers wait 30 s for one, or 5 s if the machine stops answering.

To be swamped excuses no member. A swamped replica sends probes the way of a share: through the queue, to a processor, and to a quorum. While each takes over 2 s it is out of touch, and serves nobody.
A *jam* counts the same: sealed polls lack 200 shares or more, the replica has been swamped since they closed, and 20 more of their shares come at least every 10 s. Members' shares then stand in a queue. Strangers cannot make shares lack, and dead committees send none.
Once k have served nobody, or been jammed, for 5 s the leader logs that each second, and the rules count it as an outage.

`AwaitNeed` tells a poll's spare members when it is stuck, and not just queued. This is advice: after 3 s they go uncalled.
