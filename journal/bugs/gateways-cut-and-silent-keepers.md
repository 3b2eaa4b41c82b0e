# A gateway took its own cut for the keepers' silence, and the reverse

Found by the property test of closes, once it had a lone replica, and by seeds 9, 39 and 94 of the simulation on whole nodes.

**Showed.** Every gateway was cut off for 1.5 s across a close, along with one replica of three. Voters were lost, and the result was clean. Two gateways of a lone replica did not watch their link at all. The other way round, a power cut of the replicas named sound gateways, though the boxes answered throughout.

**Cause.** The only evidence of a link was that some one replica's machine answered.

**Fix.** Q boxes that run apart are witnesses too. And a beat tells, under a key of zeros, when the gateway reached no majority of the replicas' machines. The rules count that if the ledger served for over half of it, since the fault was then the gateway's. A lone replica's silence of under W counts in any case, as it did for a lone gateway.

Seed 188 then showed a gateway that was cut off for 0.4 s accusing the sound ones. It had knocked at them, but not at its own link, so it took their silence for theirs. It now knocks at both through the last seconds. The two are timed differently, so a cut within a few round trips of the threshold [could still do that](brief-cut-names-sound-gateways.md).

**Not chosen.** To excuse the silence of *every* keeper whenever the ledger was out. One failed switch does both, and loses voters. So with boxes inside the replicas, [that false warning stays](faults-across-a-close.md).

**Cost.** The log records no outage of under a second. So that short a silence of most replicas, at a close, now warns, as does a lone replica's of under W however many gateways it has. A cut that an outage or an election mostly covers is still hidden. With a lone replica [it no longer is](../workloads-of-version-4.md).

**Still open.** That hidden cut, and one that parts voters from a site with every node. An independent test of version 4.0 lost five voters of nine to each, with a clean result. No fix has been tried: the first is a rule of editions 4 and 5, and in the second no node sees anything.
`TestBugAnOutageHidesTheCutOfASiteThatHasEveryGateway` and `TestBugACutThatOnlyVotersMeetLeavesNoWarning` are expected to fail.

**Test.** `go test ./internal/lab/closes -run 'LoneReplicasGateways|WithOneReplica|BoxesThatAnswer|BrieflyCut'`.
