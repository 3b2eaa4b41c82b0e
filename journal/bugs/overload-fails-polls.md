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

## Later runs

Each on the same kind of machine. No run of `rush-4` has passed.

- `rush` passed three times of three, before and after the fixes. The worst wait for a tally was 2.1 to 2.3 s, against 2.0 to 2.8 s.
- With a window of 6 batches after the close, `rush-tight` failed three times of three (126, 1,064 and 1 owed and lost), where version 2 passed all three. So the window is now 24.
- With that window, and no run of version 2 to compare: `rush-tight` failed twice (5,813 and 507 owed and lost) and passed once. `rush-4` completed 40, 32 and 162 polls, and lost 7,080, 8,812 and 5,687.
- Then `rush-tight` again, both builds at the same time on halves of one machine. It does not show that either is better. Gateways use about a tenth more processor time, for tickets.

| Run | Version 2: complete | Owed and lost | Mended: complete | Owed and lost |
|---|--:|--:|--:|--:|
| 1 | 49 | 5,212 | 221 | 5,987 |
| 2 | 300 | 1,408 | 300 | 125 |
| 3 | 300 | 0 | 300 | 0 |

**Left to try.** Voters' second uploads are most of the load that feeds itself. Nothing is shed yet, and no time is kept for tallies.
