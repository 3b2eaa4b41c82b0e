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

## After the feedback was cut

Three more causes were found and mended: [voters' uploads](uploads-feed-an-overload.md), [plain shares](plain-shares-feed-an-overload.md) and [small batches](small-batches-crowd-out-anchors.md).
Then 0762436 and 0de37e9 were run in turn, with `rush-4` on one half of the machine and `rush-tight` on the other. The mended build had some counters added. Steal was at most 0.1%.

| `rush-4` | Complete | Missed the decryption window | Other failures | Owed and lost | Uploads of a last ballot |
|---|--:|--:|--:|--:|--:|
| version 2 | 42 | 246 | 12 | 5,916 | 4.0 |
| mended | 300 | 0 | 0 | 4,770 | 2.9 |
| version 2 | 37 | 245 | 18 | 6,952 | 4.0 |
| mended | 212 | 88 | 0 | 4,960 | 2.7 |
| version 2 | 1 | 256 | 43 | 8,515 | 4.0 |
| mended | 299 | 0 | 1 | 5,637 | 3.0 |

The last column counts the gateways that a ballot of the last 5 s went to. The 88 blamed their members, which [a later fix](review-2-ledger.md) is meant to end.

`rush-tight` passed three times of three on each build. The mended one lost 2, 2 and 3 ballots that were not owed, against 112, 106 and 311. Its worst tally took 11.6 to 11.8 s, against 12.1 to 13.8 s.
But its median receipt took 1.4 to 1.9 s, against 0.3 to 0.5 s.

What decides `rush-4` is how many of its 1,800 anchors are made by the close. The run that missed had about 1,250, and the others 1,550 and 1,850. That follows the machine's speed, which varied from hour to hour.
On the way here, 27 runs of builds with some of these fixes completed 7 to 300 polls.

**Left to try.**
- *Keep time for the tallies.* A trial build had a starved gateway release its polls one after another from 2 s after the close, with voters in line. In two runs no poll missed its window, and all had ended about 5 s sooner than without.
  It lost 5,959 and 6,690 owed ballots. It is not merged: such a release must mark its poll as cut short, which is a change to the rules, and it must not happen where the line would have drained.
- *Have the ledger call the polls in turn.* Members now go by the clock. With processors for 80% of the shares, the model completes 119 polls of 300, where 240 could be.
- *The ballots in line.* No build came near saving them. Reading uploads takes a third of the four cores in the surge, and batches get a quarter after the close.
