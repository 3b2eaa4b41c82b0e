# Faults across a close lose voters, or leave no warning

**Open in part.** Found by independent tests of the ballot's path, and a review of the design.

**Showed.** A cut of the whole site, or of a gateway in the last seconds, turned 4-5 into 4-0 with no warning. So did a dead proxy before an early close. An outage of 302 s lost voters with most of an hour unused. Voters with tickets were given up while their shard was out, and a dropped gateway's tickets were void.

**Cause.** A result was clean unless trouble was reported. A gateway reported only what had lasted 3 s and still did, so the fault that shut voters out also lost the report. And the seal's patience, like a voter's, ran during outages.

**Fix.** Beats carry [evidence of service](../a-gateways-evidence.md), which edition 4 judges in served time.

**Still open.** A cut that parts voters from every node and proxy at once leaves each node just what it would see had those voters not come, so no rule can warn of it.

The reverse is new with this fix. If every replica's machine falls silent, the gateways and the log see the same whether or not the gateways were cut off too. We chose the false warning over the silent loss. [Boxes that run apart](gateways-cut-and-silent-keepers.md) now settle the doubt, where there are any.

**Test.** `internal/lab/closes`. `HEAVY=1` plays its whole sweep.
