# Nodes that are short of processors fail polls whose ballots they acknowledged

**Open.** Part of it is mended.

**Showed.** `workloads/rush-4.json` is `rush` with all nodes on four cores. Nearly every poll failed, most as `DecryptionTimeout`, which blames members who were working.

**Cause.** The load fed itself, and the tally came last. See [the draws](draws-swamp-a-slow-network.md), [the shares](polls-sealed-together-all-miss.md), [the window](whole-line-sets-out-at-the-close.md) and [the late batches](batches-after-the-last-moment.md).

**Fix.** Those four. These runs were made in turn on a 32-core virtual machine that ran nothing else, but whose speed varied. The mended build did not yet have tickets.

| Build | Had a key | Complete | Missed the decryption window | Owed and lost | Steal |
|---|--:|--:|--:|--:|--:|
| version 2 | 290 | 10 | 201 | 11,375 | 0.1% |
| mended | 300 | 179 | 108 | 7,542 | 0.0% |
| version 2 | 166 | 1 | 119 | 9,298 | 7.5% |
| mended | 300 | 84 | 189 | 7,117 | 0.3% |
| version 2 | 166 | 0 | 105 | 11,163 | 2.6% |
| mended | 300 | 300 | 0 | 3,178 | 0.0% |

**Cost.** See the four.

**Test.** `HEAVY=1 STRICT=1 go test ./cmd/quorumglass-lab -run TestBugARushOnFourCores`, which is expected to fail.
