# How a voter finds a gateway

[The casting policy](../internal/net/casting/README.md) has the rule. This is why it is so.

## The problem

Version 1 had three ways, and each lost voters. These figures were taken for the design of version 2, not by us:

| Client | Its way | Lost |
|---|---|---|
| the page | its own gateway only, and every link named the first | all of that gateway's voters |
| the JavaScript module | each in turn, for 45 s | 105 ballots, sent up to 35 s early |
| Go | a ring; three attempts at most; probes and shunning, shared by all of a client's ballots | 51, with three gateways of four hung. A dead gateway's voters all went to its neighbour, and toppled it |

The Go client's shared health also flattered the lab: one voter's bad luck warned ten thousand others, which no phone can do.

The cause was that a cast had one answer, the receipt, which takes a batch's time. So a voter could not tell a dead gateway from a busy one without
probes, and gateways needed to be told what the probes had found (`other_alive`).

## The choice

A cast has two answers. "In line" takes one signature check, so silence soon means something, and a voter needs no probe and no memory.

| For the first answer | |
|---|---|
| a Connect stream | needs a preflight request in a browser, and framing code in the page |
| two calls, to cast and then to wait | a round trip more, and state to look up |
| **the status line** | `fetch` gives it before the body. Two bytes of body go with it, since some browsers are said to wait for those; we did not test that |

The policy is a pure core on `hedge.Race`, so that a simulation can run it, and vectors hold the JavaScript to it.

- **0.4 s and two round trips** for "in line". We first had 0.5 s and four, enough for a cold TLS connection. At 200 ms that takes 3.9 s to pass three hung gateways; this takes 2.4.
  Being too early costs one more upload, and being late costs the voter.
- **Upload time is a guess** from the download of the poll, since a browser cannot measure an upload before making one. Each attempt at a gateway gets longer than the last, so a wrong guess costs only time.
- **"In line" is renewed** after 10 s, 20 s and so on, by sending again. A gateway that loses its power closes no connection, and a phone changes networks. Moving on to a third
  gateway instead would put every ballot of a long outage in every line, and fill them. One more is added only each 30 s, for the case of two liars.
- **A copy** is marked only while an original is in line. Otherwise two copies could each stand by for the other.
- **Only the poll's own gateways**, not also the link's. One gateway under two URLs could otherwise be both witnesses of a false refusal.
- **Links** take the gateways in turn by serial, not by serial/4096 as ballots do. Otherwise all links of a small poll would name one gateway again.

With eight gateways and 4,096 voters, no survivor is the second choice of more than 1.25 times its even share, in each of 20 polls (`TestADeadGatewaysVotersSpreadOverTheRest`).

## Measured, with sealing

One run each, on a machine that was crowded with other work (a load of 60 to 100 on 32 cores), so the last tenth of a second says little. All passed, and no ballot that was owed was lost.

| Workload | Valid | Lost | The earliest of those was sent |
|---|--:|--:|---|
| `line` (version 1, with a cut for its split, lost 1,653) | 33,841 | 33 | 85 ms before the close |
| `gateway-dies` | 32,768 | 139 | 65 ms |
| `gateway-at-close` | 1,080 | 48 | 0.37 s, to the gateway that was about to be struck |
| `gateways-hung` | 814 | 23 | 1.22 s: three times the patience |
| `split-at-close` | 810 | 0 | |
| 30 polls of `rush` on 200 operators, nodes on two cores | 5,531 | 77 | 0.55 s |

In `gateway-dies` the seven survivors took over 238 to 269 ballots each, where 253 is even.

**What impatience costs.** On two cores a ballot went to 2.0 gateways on average, against 1.25 in `line`. Part of that is waste: after the close a gateway keeps a copy
without a word until the seal, so its voter goes on to all the rest. A longer patience for copies would end that, but a voter whose first gateway fell silent would
then need 3 s to pass two hung ones. A third kind of answer, "heard, but not in line", would too. We built neither: those uploads come after the close, and so cost time, not that poll's voters.
