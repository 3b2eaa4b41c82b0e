# `disks` on a small machine

## The problem

`disks` passed on 32 cores. On three, the ledger committed next to nothing for 80 s, or never came back from the
restart of all its replicas. We thought that the workload needed two cores.

## It needs more than three

That guess was wrong. A passing run on six cores used 402 CPU seconds in 131 s: operators 159, replicas 120, the lab's
own voters and relay 87, gateways 35. That is 3.1 cores on average, and 3.4 to 5.8 from about the 50th second to the 90th, when all
60 polls are keyed or voting and the replicas restart. Voters do not slow down, so three cores must fall behind.

## What fed the collapse

Falling behind should cost only the excess. Profiles and goroutine dumps showed replicas that spent their tenth of a core on
refusing requests, with hundreds of goroutines ahead of their peers' messages, so that their links timed out.

1. **Slow refusals brought retries sooner.** In simulated time, one call made 127 requests in a minute of servers that
   refuse at once, and 302 of servers that take 400 ms. It now makes at most half as many of the slow ones as of the quick.
   Three slow answers in a row stretch the backoff, and one quick answer ends that, so an outage of a machine with time to
   spare is noticed to be over as soon as before.
2. **A gateway verified each resent ballot again**, with 900 waiting for their turn. It now knows the bytes of those on their way.

| `disks`, one run each | Before | After |
|---|---|---|
| 32 cores | passes | passes |
| 6 cores | passes (operators at a low priority) | passes |
| 4 cores, data in memory: ballots acknowledged, of 6,996 | 3,552, and 35 polls failed | 6,551, and none failed |
| 3 cores | fails | still collapses: 1,900 ballots acknowledged |

The later run on four cores still failed, because the lab's own voters sent 1,851 ballots late. Near the limit a run either
recovers or does not, so single runs prove little. With operators at a low priority, which we tried and dropped, four
cores gave 6,923 before and 6,988 after with the data in memory, and 6,079 after on the disk. When six or nine runs shared the machine
and its memory, every one collapsed, with these changes or without.

## Tried and left out

Stretching the probes' timeouts too, with 10 s in place of 3 for a link between replicas: on three cores one run acknowledged 4,894
ballots against 2,809, and a lighter one 2,562 against 3,911. That is no evidence, and it would slow real failovers.

## What is left

A replica does not serve its peers ahead of its clients. Once starved, it misses its 2 s check on the quorum and ends its watches,
which all come back; leaders change every few seconds; and a gateway offers each stuck batch to every replica, each of which verifies
it. A bound on a gateway's batches at the ledger is what we would try next. (What we did next is in [overload.md](overload.md).)
