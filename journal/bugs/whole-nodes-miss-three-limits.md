# Whole nodes miss three limits on time

**Open.** No promise is broken, and no fix was attempted.

**Found by** [moving the simulation's limits to whole nodes](../limits-on-real-nodes.md). They were then left unasserted, which an independent test of version 4.0 pointed out.

**Showed.** On simulated time, in six runs of six:

| What | Round trip | Takes, s | May take, s |
|---|--:|--:|--:|
| A lone ballot's receipt, with three replicas | 1 ms | 0.056 | 0.035 |
| | 80 ms | 0.48 to 0.53 | 0.47 |
| The tally, while every node restarts in turn | 1 ms | 1.02 to 1.05 | 0.88 |
| A receipt, then | 80 ms | 1.40 to 1.57 | 1.22 |

**Cause.** Not traced. The lone receipt is late by about the 40 ms that a gateway leaves between two stores. After a restart, new connections are the likely cause.

**Tests.** `TestBugALoneBallotsReceiptIsLate` and `TestBugARollingRestartDelaysReceiptsAndTallies`, in `lab/sim/whole`, are expected to fail.
