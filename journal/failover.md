# One retry loop under every client

## The problem

Operators, gateways, the CLI and the lab all have to leave a dead or paused server quickly. The
earlier prototype found that a client's own timeout adds directly to the gap after a leader stops.
But no timeout fits: a heartbeat is answered in a millisecond, and a dealing in a rush after seconds.

## Options

1. A timeout for each kind of call. Too short, and a busy ledger is sent every 530 KB dealing three
   times; too long, and a paused replica holds a share for seconds.
2. HTTP/2 pings every few hundred milliseconds. With 5,000 idle operators that is most of a core or more.
3. **Probe only when an answer is late.** After 250 ms of silence from a server, ask it for its
   status. If that is answered, keep waiting. If not within 600 ms, try the next server too, and keep
   the first attempt alive. An idle client costs nothing.

We built the third, as a `connect.HTTPClient`, so that it sees whole HTTP requests and needs no code
for each call. The gateway's relay of the ledger's API uses the same loop without decoding anything.

## What we got wrong

The probe's timeout was first an ordinary timer. On a machine with 2,000 busy processes the *client*
is often the one that was not running, and Go fires timers before it reads sockets, so it blamed a
replica whose answer was already waiting. Timeouts that judge a server now count in 50 ms steps, which
stretch when the client is starved.

## Connect v1, not v2

The prototype recommended v2, and measured the same footprint for both. We took v1.21, the settled
one, and set the read limit that it lacks by default in `internal/net/rpc`.

Retries were first capped at 400 ms between rounds of all the servers, which made an outage feed itself. A call now tries
one server at a time, after a quarter of the time that it has been stuck, up to a second, and at once when a probe passes.
And a probe only when an answer is late was too late at a close, so members and gateways check their replicas ahead of one.
[unseen-workloads.md](unseen-workloads.md) has the runs.

## One primitive (version 2)

Six loops hedged, each with its own idea of health: the pool's, the client's reads, the gateway's asking of members, the gathering of pieces, and the
fetching and spreading of blobs. They shared one rule, *while fewer than enough peers have answered or can be counted on, ask the next*, and that is now
`hedge.Race`, which has no I/O. Cores use it as it is. `hedge.Run` plays it with goroutines, and `hedge.Health` is the one memory of who is suspect.

Spreading a blob stays apart. It is not one question put to several peers, but a queue of many blobs that the peers draw from.

We kept the pool's handling of swamped servers as it was. It was [needed once](overload.md), and only a full `rush` on starved cores could show that it no longer is.

- The client's limit of three attempts was meant to spare a slow network, and kept it from a fourth gateway. Now each peer that passes its probes and is late all the same
  makes the next wait longer, and peers that fail their probes do not.
- Our first port spaced probes by the age of the call, so each new attempt was probed later than the last: 3.4 s to pass three hung gateways. They are spaced by the age of the latest attempt.
- A leader that was cut off from its peers refused calls quickly. That counted as a sign of life, so it was never probed, and kept its clients. A 503 now starts a probe.
  With that, and a replica that knows within 0.7 s that it is cut off, all 24 polls of `split-at-close` completed within 0.94 s of their close (one run, on a crowded machine, before sealing).
