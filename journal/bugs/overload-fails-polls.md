# Nodes that are short of processors fail polls whose ballots they acknowledged

**Open.** Part of it is mended. `crush` now [passes on a quiet machine](../cheaper-ballot-path.md#whole-workloads), but lost voters on one whose host was busy.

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

**Test.** `HEAVY=1 STRICT=1 go test ./cmd/quorumglass-lab -run TestBugACrushOnFourCores`, which is expected to fail. It has not been run: four cores stand in for [a host that withheld some of six](../cheaper-ballot-path.md).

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

## With early release

All of these ran on halves of a virtual machine of 32 cores that ran nothing else. Its speed varied much, so each run is given as *anchors made by the close: polls complete*.
The workload is `rush-4` with 336 polls in place of 300, which need 2,016 anchors. The builds had some counters added.

| Build | Runs | Owed and lost |
|---|---|--:|
| with no early release | 230: 24, 708: 52, 953: 41, 1,160: 64, 1,211: 108, 1,225: 106, 1,360: 71 | 5,504 to 9,072 |
| members make their missing anchors after the close; not kept | 329: 3, 590: 5, 777: 5, 1,629: 54 | 6,073 to 8,960 |
| a trial that releases every poll early, by the clock | 843: 120, 1,149: 240, 1,261: 307 | 6,979 to 9,049 |
| [early release](no-time-kept-for-tallies.md), before its review | 633: 77, 646: 109, 649: 45, 705: 76, 729: 74, 782: 76, 1,066: 106, 1,204: 206, 1,578: 325 | 7,066 to 9,433 |
| early release, as it is | 186: 28, 623: 106, 1,231: 239 | 7,474 to 9,221 |

Beside those last three, `rush-4` itself gave 757: 87 (with 2.2% steal), 1,435: 201 and 1,367: 298. So 211, 98 and no polls missed their window, and 7,683, 6,320 and 6,200 owed ballots were lost.
Two hours earlier, on a faster machine and with no early release, six runs made 1,848 to 2,426 anchors and completed 297 to 300 polls.
`rush-tight` passed three times of three with the early release before its review, and no poll was cut short.

With the nodes on three cores, and no early release, eight runs completed 0 to 13 polls; five of them had the late anchors. Three runs at once on one machine were as bad, or did not end.
In a profile on three cores, over a thousand calls stood at each replica's door after the seal, and gateways still spent a quarter to over a third of the processors on uploads.

## The last two tries

Both were tried on the workload of 336 polls, in builds made for the trial. The machine was so slow that five runs of the twelve did not end. The rest, as *anchors: polls complete*:

| Trial | Runs |
|---|---|
| neither | 771: 86, 1,170: 229 |
| the door serves members poll by poll | 787: 246, 882: 200 |
| a gateway leaves uploads unread for 22 s once it has given a line up | 176: 49, 888: 157 |
| both | 833: 180 |

The first [was kept](shares-wait-behind-every-poll.md). The second showed no gain on top of it, and would keep from a voter what had become of their ballot, so it was not.

**Given up.** No build came near saving the ballots in line. Reading uploads takes a third of the four cores in the surge, and batches get a quarter after the close. We know of nothing more to try but speed, and [a capacity](../../docs/settings.md#capacity).

## The other rushes, with all of that

0762436 and fdfc92e0 were run in turn, each with its own lab, `rush-tight` on one half of that machine and `rush-7` on the other. Steal was at most 0.8%.

| | Build | Passed | Lost (owed) | Worst tally, s | Median receipt, s | Worst receipt, s |
|---|---|--:|---|---|---|---|
| `rush-tight` | version 2 | 2 of 3 | 4,875 (3,602), 115 (0), 132 (0) | 23.3, 11.8, 11.0 | 1.5, 0.5, 0.4 | none, 16.8, 15.6 |
| | mended | 3 of 3 | 207 (0), 3 (0), 1 (0) | 14.5, 11.7, 14.9 | 2.3, 1.5, 3.4 | 22.5, 20.7, 21.4 |
| `rush-7` | version 2 | 3 of 3 | 47 (0), 7 (0), 0 | 5.7, 3.2, 3.5 | 0.26, 0.13, 0.13 | 4.6, 1.7, 1.8 |
| | mended | 3 of 3 | 0, 9 (0), 2 (0) | 4.9, 4.9, 7.5 | 0.16, 0.15, 0.15 | 10.7, 8.6, 9.7 |

So the fixes cost time here: the slowest receipts of `rush-7` take several times as long. We did not find which fix does that.

## With boxes

`rush-4` has [passed on quiet cores](../key-and-tally.md), in its one run there. It still failed on cores that other work had slowed.

## In version 3.1

On four Xeon cores at 2.1 GHz, version 3.0 completed 205 of `rush-4`'s 300 polls, and lost 1,988 owed ballots. We profiled half of it on two cores: 150 polls, 11,760 ballots and 500 operators.
Other work shared those cores, and the same operators took 75 to 93 processor-seconds. So these three runs, which all failed, do not show that either build is better.

| | Complete | Owed and lost | Median seal, s | Gateways' processor-seconds |
|---|--:|--:|--:|--:|
| Voters take a second's silence for death | 98 | 996 | 10.4 | 57 |
| [They learn the gateways' lag](lag-feeds-itself.md#in-version-31) | 150 | 534 | 5.2 | 44 |
| The same, with [a line that widens when idle](turn-comes-after-five-seconds.md), which it did not | 100 | 1,225 | 8.4 | 55 |

In the first run, after the close, a gateway answered ten stubs for each receipt of an upload, and spent 4% of its time on proofs. No function stood out.
Small polls were sealed late, so their tallies began with a third of the window gone.

**The arithmetic.** In the second run the first hundred tallies took 10 s, and the other fifty 6. The 2,262 ballots that waited at the close needed 5 s more, at the 430 a second that were served before it.
That is 21 s of the window's 30. But ballots must fit its first 15, and there the first tallies took the cores from them. In the third run a hundred tallies took 20 s, so the tallies alone needed the whole window.
Holding tallies back for ballots might thus have saved the second run's voters, and would have cost the third most of its polls. It was not done.

Gateways lost over half of their beats to a ledger that took over a second to answer. [They now wait for three](fixed-waits-on-thin-links.md).

**Not tried.** Gateways let 250 voters a second return for each processor, even if others are using it.

### Seals that wait 15 s

Later, 85b605f7 passed a like load three times of three on two shared cores: 150 polls, 10,682 ballots and 500 operators. So it was raised to 200 polls and 16,742 ballots. Every poll completed in these four runs, which do not show that either build is better.

| Build | Owed and lost | Cut short | Worst tally, s | Beats that one gateway lost | Operators' processor-seconds |
|---|--:|--:|--:|--:|--:|
| 85b605f7 | 2, 57 | 8, 19 | 22.9, 22.1 | 56, 19 | 79, 77 |
| 3dcc3da8, which waits for beats | 173, 0 | 26, 0 | 28.5, 20.1 | 6, 25 | 88, 76 |

We looked in them for [the seals that waited 15 s](../last-checks-of-version-3.md) as if no gateway was heard. In these workloads 15 s is also the seal's last moment. Of the 53 polls that were cut short, 52 named voters whom a gateway still awaited, so those gateways were heard. The other was not traced, and the old run cannot be.

In the first run, receipts fell from 500 a second to under 100 within 6 s of the close, while members made their first shares. The kernel gives each of 500 operators as much of the two cores as a gateway. Nothing stood out in the replicas' profiles.
