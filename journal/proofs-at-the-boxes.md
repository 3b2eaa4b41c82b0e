# Leaving proofs to the boxes

**The problem.** A gateway checked each ballot's proof, and then so did Q boxes. In a profile at 400 ballots a second the gateway's check took 231 of its 1,257 µs, and 7% of all nodes' time. It protects nobody, since a gateway is trusted for nothing. It only keeps false ballots out of stores.

| Option | |
|---|---|
| Boxes sign for the sound part of a store | Honest boxes also object for quotas, and by how far they have read the log, so their parts would differ |
| Take a box's word that a proof is false | One lying box could refuse any voter |
| **Check a store's proofs only if it is not signed** | Chosen. Boxes do not change, and only the gateway's own check refuses a voter |
| Fewer boxes check | It saved 20% in a model, but two liars and not three could have a false ballot counted |

A false proof costs its store's other ballots one more trip to the boxes. So a poll that has had one is checked first for the rest of the run. That alone would let whoever has many polls spoil a store with each, so all polls are checked for 30 s too. Workloads with invalid ballots therefore gain little.

**Measured** with 5,000 ballots in 20 s, at four gateways and three boxes that run apart, on four cores of a crowded machine. The builds took turns, and every run passed the checker.

| | Before | After |
|---|--:|--:|
| Gateways' processor time, s | 10.9, 11.2, 11.7 | 10.0, 10.3, 10.6 |
| All nodes' for a ballot, ms | 4.5, 4.7, 4.9 | 4.4, 4.6, 4.7 |

That is 0.2 ms a ballot: 9% of a gateway, and 3% of all. A prototype had gained 7 to 9% of all at 600 a second, where less of the time is fixed.
