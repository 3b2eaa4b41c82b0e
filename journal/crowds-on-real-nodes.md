# Crowds on real nodes, and a ballot's CPU

All runs had five or six cores of a machine whose load was 50 to 300, with the nodes' data in memory. One of those cores took every disk interrupt of the machine, which was a fifth of its time.
**So these show what collapses, and not the figures of a quiet machine.** Every run is here. Only the last of `doors-open`, and the new build's in the tables of CPU, were of edition 5.

## One wait for a connection

**The problem.** `small-opening` collapsed: the median voter took 99 s to open the poll. By reading, there were two causes.
Each read of a connection waited for a turn of its own, some twenty for a vote, so nobody finished until all did. And the server's deadline for a handshake ran on meanwhile, so the work was done and then thrown away.

**The fix.** A turn is now 64 reads, which go ahead of the same caller's other connections. A wait puts the connection's deadlines off. And every other turn goes to the caller's newest connection, if that is under a second old.

| `small-opening`, unchanged | Receipts, of 6,082 | Owed, and lost | The crowd's, a second | Small polls' median wait, s |
|---|--:|--:|--:|--:|
| Before | 2,128 | 382 | 14 | never |
| One wait, and the deadlines | 5,990 | 0 | 89 | 20.5 |
| And the newest, with [the new voters](voters-wait-at-two.md) and [pace](pace-of-pauses.md), away from the interrupts | 6,074 | 0 | 145 | 0.7 |

The last row has four changes, so the gain of each is not known. Once the crowd had stopped coming, small polls waited under 1.6 s, though its backlog lasted 25 s more.

| Weighed | Why not |
|---|---|
| Always the newest first | A stub that is dated but unread could wait past V, and be given up. With half of the turns, the backlog of a burst still ends at the same time |
| Put small polls' voters first | From one address, nothing tells them apart until after the handshake, which is most of the cost |
| Stop all stores while behind | These gateways need two cores to answer 390 new voters a second, and had one |

## The other runs

| Run | Outcome |
|---|---|
| 14,000 voters in 8 s, on one core, over plain HTTP | All had receipts within 60 s, on 35,000 connections. [Before](bugs/crowd-outnumbers-the-connections.md), it took over 75 s and 84,000 |
| 10,000 such voters, beside five small polls | One of those 20 voters was lost, who began 5 s before the close and amid the burst. All five results warned |
| `doors-open`, a half, on two cores | **Failed:** the lab sent 1,715 ballots over 5 s late. No owed voter was lost. Small polls waited up to 30 s |
| `doors-open`, a third | Passed, and lost nobody. Small polls waited up to 13 s, and receipts fell to a seventh of their best |
| `crush`, a third, on two cores | Passed. 40 were lost, none owed. The worst tally took 48 s |
| The same, with the trial below | Passed. 144 were lost, none owed; 55 s |
| `rush-4`, with half of the polls and their voters, and a quarter of the operators, on two cores | Passed. 30 were lost, none owed; 14 s |
| `brownout`, with a quarter of the polls and their voters, and 150 operators, on four cores | Passed. 7 were lost, none owed; 7 s |
| The ten `crowd-` and `stall-` workloads, shortened, at a best rate of 12 | All passed, one of them on nodes of 3.1. They measure nothing at that size |

After the first `doors-open`, a poll that has had under two ballots in the second keeps room at a gateway that is behind. Before, a crowd took all 32 places. That was found by reading, and the second run is of another size.

**What is left: stubs that come back.** For 20 s after `crush`'s surge, receipts were a third of their best. One gateway answered 1,350 stubs a second with pauses, and gave room to 65.
The pace is set from the rate of new voters, which on shared cores was twice what could be counted, and near a close each voter waits at four gateways.

**A wrong guess.** I took the cause to be that a gateway which is behind gives little room, and lifted that once new voters had stopped. It was no better. The patch was one more condition in `desk.behind`: at least `Burst` new voters a second.
A pace that falls faster while the gateway is behind was not tried. It would act a whole pause late.

## CPU for a ballot

600 a second into one poll, with four replicas, four gateways and one shard apart, at 3 of 4. Voters share connections. These are microseconds over ten steady seconds, from runs that took turns. The new build has that day's changes to boxes and replicas too.

| | 3.1 | Now |
|---|--:|--:|
| Gateways | 1,044; 1,076; 953 | 653; 710; 706 |
| Boxes | 1,357; 1,522; 1,311 | 1,086; 1,159; 1,157 |
| Replicas | 502; 535; 474 | 374; 406; 405 |
| **All** | **2,906; 3,136; 2,740** | **2,115; 2,277; 2,270** |
| KB of garbage: gateways; boxes | 145; 380 | 73; 370 |
| Cores at rest, once | 0.45 | 0.27 |

**That is 0.78, where the target is 0.7.** The pairs gave 0.73, 0.73 and 0.83. The machine's speed moved, and the replicas' gain has no known cause, so some of this may be noise.
Three earlier runs had both builds on the same cores at once, before these changes, and gave 1.0 to 1.05. Their nodes or their labs were overloaded, and the new build bore the profiler.

Two changes were taken out together, and the builds run side by side at 320 a second. The first can act only under load.

| Change | Without | With |
|---|--:|--:|
| A store's ballots go to each box with no copy: a gateway's KB; its µs, with the next change's part | 97; 947 | 75; 905 |
| Idle replicas are probed once a second, and not three times: all nodes' cores at rest | 0.352 | 0.325 |

A relayed read can now meet a paused replica for 0.7 s longer. An upload also no longer starts a goroutine, which was 1.3% of a gateway's profile, and was not timed.

**Why the rest stays,** from `perf` with the kernel, before these changes:

| Of a gateway | Share | |
|---|--:|---|
| Go's HTTP/2 server, with its sockets and stacks | about 30% | Only another server would cut it |
| The scheduler and its monitor | 14% | It goes with the number of messages. Lag must be sampled every 20 ms, or a poll could be cleared with stubs unread |
| Stores, to three boxes over TLS | about 15% | Each checker needs the whole ballot |
| Signatures, a ticket and the ballot's hash | 11% | A stub or ballot must be checked before it holds a seal |

A gateway hashes a ballot once. About three quarters of the replicas' cost is there at rest, in heartbeats, beats and probes, which set how soon a fault is found.
With a connection for each voter, the handshake alone is over a fifth of a gateway, and is unchanged. So `crowd-steady` will show less gain. A build with profile-guided optimisation was not tried.
