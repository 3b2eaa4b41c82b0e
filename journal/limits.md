# Every resource has an owner and a bound

## The problem

A review of version 1 stopped the ledger with 15 addresses and 8 MB of unread replies, took a gateway to 3.7 GB with 210 KB of requests, ran a replica out of
memory with lists of empty entries, and out of descriptors with idle connections. Those figures are the review's. There were already eight devices against overload:
a door, a gate, a line, a budget, a lobby, a limiter with a cache of its own, and slots. They shared three faults.

1. **Refusing was the only answer.** The budget let nobody hold more than was left for the others, so k greedy addresses left 1/2^k. Whoever came first kept what they had.
2. **Charging was by hand.** A handler that forgot to call `Reserve` had a free reply, with no deadline. The gateway charged for none.
3. **Everybody was an address.** Operators and strangers shared one pool, and 127.0.0.1 had exceptions, so that no run on one machine met the real limits.

## What was built

Package `limit` has three ways to share (a budget, a rate and a queue), and one wrapper that is the handler's `ResponseWriter`, so a new call is charged with nobody
having to remember. [The manual](../docs/limits.md) has the sizes. The ledger's pool of workers became the operator's scheduler.

| Choice | Instead of | Why |
|---|---|---|
| Evict from whoever holds most | refusing the newcomer | each of k callers is sure of 1/k, and a lone one may use all, so loopback needs no exception |
| What is a second old goes first, and a large newcomer may evict nothing else | always; never | always, and a burst of equal dealings evicts each when it is nearly in. Never, and 256 callers who stall on 1 MB each keep out every reply of 2 MB |
| A rate as debts, paid off in even shares | a bucket for each address | 256 buckets allow 256 times the rate. Debts also fit a cost that is known only afterwards, and tell when to try again |
| Read the body, then wait for a turn | the door before the body | HTTP/2 buffers up to 16 MB a connection for handlers that have not begun to read |
| No line for large bodies | taking turns by declared length | that charged for what was declared. The pace of draws already keeps a rush's dealings within the allowance. Beyond it some are refused halfway, and the burst still drains |
| Ballots have no rate | a rate for each address | a carrier's voters share one, and checking a false pass costs about what receiving it did |
| A relay is marked in the TLS handshake | a header; a second key | a header can be forgotten on one request, and the public then speaks in the gateway's name. A second key is one more thing for keepers to sign |
| Measure a message against its length | a limit for each list | a new field is bounded without anybody thinking of it. The peers' frames keep a fixed bound, through the same code |

Only the chosen side of each row was built, but for eviction by size alone.

## What I got wrong

- **A reply is not over when its handler returns.** Its last 4 KB wait for the reader afterwards, and so do refusals and answers to preflights. Each is a goroutine, 2,000 to a
  connection. So the wrapper flushes before it lets go, and refusals have a small budget of their own.
- **Evicting by size alone favours the attacker.** An honest reply of 2 MB is the largest holding as soon as it begins, so the next stalled request evicted it. Now age goes first.
- **A write deadline does not end an HTTP/2 reply** until the reset has been written. On a connection that reads nothing, over 2,000 requests outlived their eviction in a test with room
  for 1,034. The siege did not find this, since its clients do read their sockets. Now such a connection is closed.

## Figures

All were taken on a machine that others were using, at the load averages given, on 18 of its cores.

| Siege, from 256 addresses | Load average | Polls | Owed ballots lost | Receipt p99; with no attack | Peak MiB: replica, gateway | Longest tally wait |
|---|--:|--:|--:|--:|--:|--:|
| 40 s, on the build before this work | 250 | **2 of 4** | 0 | 16.1 s | | |
| 40 s, with no requester | 50 | 4 of 4 | 0 | 0.28 s; 0.24 s | 780, 743 | 0.3 s |
| 2 minutes, evicting by size alone | 250 with no attack, then 300 to 470 | 10 of 10 | 0 | **3.7 s; 1.0 s** | 1,232, 876 | 29 s |
| 2 minutes, evicting by age first | 120 with no attack, then 60 to 80 | 10 of 10 | 0 | 0.32 s; 0.22 s | 1,156, 879 | 28 s |

The third failed on its p99. Its slow receipts came in three short spells, and all were told "in line" within 0.6 s; whether the attack or the other users caused them cannot be told.
The fourth passed, but the machine was also calmer, and calmer under attack than before it, so that is no proof that the change helped.
The 28 s are the observers' check, and not the tally. All ten ask from one address, which under attack had 1/257 of a gateway's rate. Downloads have since got a rate of their own,
and what is left unread another, and the check now takes about 0.03 s. The review's attacks were not run again on version 1.

[The last section](#all-the-sieges-runs-on-version-20) has the final runs. The first of those failed as the third above did, at a load average of 143. All its slow receipts fell in one spell of 3.8 s, at both gateways, in which ballots
were told "in line" within 10 ms, the nodes used no more CPU than usual, and answers came in three lumps. That looks like a disk that others were using, but nothing was watching the disk. In the next run on that machine
a separate process synced a file twenty times a second. It stalled for 0.15 to 0.3 s during each of the four slow spells after the attack's first seconds. On a quiet machine six sieges had no spell: the slowest receipt took 0.37 s.
So we blame the machine, without proof for that one run.

Charging a ballot costs 1 to 26 µs, about 6 at the median of four pairs, at both ends together (`BenchmarkCast`, one core). A ballot costs the network about 5 ms.

300 polls at once on 250 operators, all from one address, reached no limit (load 200 to 350). Nor, later, did `rush` at its full size.

## Durations

The aim was 120 in the product, and it is missed. This counts the lines that write down a length of time, less tests, the lab and conversions of units:

```shell
git grep -E 'time\.(Microsecond|Millisecond|Second|Minute|Hour)\b' -- '*.go' ':!*_test.go' ':!*/lab/*' ':!cmd/quorumglass-lab' ':!examples' ':!*/devnettest/*' |
  grep -vE 'time\.Duration\(|Round\(|Truncate\(' | wc -l
```

It gives 248 for version 1 and 247 now; in the gateway, 44 and 13. A last pass through the list found only seven that were another's twin: the spacing of log lines, a watch's pauses and keepalive, and one timeout.
Most of the rest are the replica's, the clients' and the pacing of a rush. Many have equal values and different reasons, and one name for those would lower the count and explain nothing. To reach 120, mechanisms must go.

## All the siege's runs on version 2.0

These runs are of version 2.0 (about 8951c76), on ten cores of an AMD EPYC, with the real limits. Version 2.1 (e750ed01) passed the whole siege once, on ten cores. Each run had 10 of 10 honest polls complete and lost none of their 3,420 ballots, while some 111,000 of the attackers' requests and connections were refused or cut off.

| Machine | Runs | Receipt p99, s | With no attack | Peak MiB: replica; gateway; operator | An observer's check, s | Verdict |
|---|--:|--:|--:|--:|--:|---|
| quiet | 6 | 0.248 to 0.256 | 0.246 to 0.258 | 1,115; 801; 120 | 0.11 at most | passes |
| crowded with other work | 1 | **2.43** | 0.248 | 1,104; 802; 143 | 0.03 | **fails**, on one spell of four seconds |
| crowded, on eight cores, with `--read` | 1 | 1.04 | 1.24 | 834; 706; 120 | 0.02 | passes, but its p99 says little |

The requester's 10,000 coins bought 13 polls. With `--read` the attackers take all that they ask for.
`upgrade` completed 25 of 25 polls and lost none of 1,560 ballots, in one run. In that, and in one each of `rush`, `line` and `gateway-at-close`, no node logged `a caller has reached a limit`.
