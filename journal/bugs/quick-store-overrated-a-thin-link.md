# A quick store overrated a thin link

**Found by** a loop of the tests.

**Showed.** `TestACrowdIsCountedOverAThinLink/a_store_outlasts_V` failed once: after 120 s, 134 of 150 voters had no receipt, and the link had been full throughout.
The first guess was that 120 s left too little margin. But ordinary runs are far from that:

| Case | Runs | Seconds | Bytes, as a share of Q copies |
|---|---|---|---|
| 5 of 7 | 10 | 30.2 to 30.8 | 1.00 to 1.02 |
| a box is cut off | 10 | 30.3 to 30.9 | 1.00 to 1.02 |
| a near box's word expires | 10 | 43.0 to 45.7 | 0.71 to 0.75, where two thirds would do |
| a store outlasts V | 10 | 104.7 to 107.8 | 1.03 to 1.06 |

**Cause.** A gateway rates its link by the ballots that were signed for while one store was under way. Here the first 16 take 11 s. If a small store is begun again just before the others end, it is credited with all 16 in about a second.
Up to 34 ballots were then let onto a link that bears 2. Bundles waited until the boxes' words had expired, so their ballots were stored again, which kept the link full.

**Fix.** A quick store does not raise the allowance if one that crawled for over 2 s has ended meanwhile.

**Result.** With 48 voters, one of them a moment ahead, and links 9% and 18% thinner, 4 runs of 48 lost most or all voters. Each of the four had an allowance of 22 to 34, and no other had over 17. With the fix none of 48 lost any, and none had over 16.

**Cost.** A link that recovers is found to be quick one store later. Nothing changes where no store crawls for 2 s.

**Tried, and not kept.** The simulated link gives each connection one write at a turn, which is harsher than TCP to small writes: 1,070 of them waited for one replica. With waiting writes joined up to 16 KiB, none of 48 runs with 30 voters lost any, even on a link 41% thinner. Without that, and without the fix, 4 of 8 did on that link.
But the full case then took 119 s or more, and most runs had a few voters left at 120 s. So it was with writes joined, or joined and cut, to 1,460 bytes.

**What is left.** Those runs sent about a fifth more bytes, since spare boxes were asked for small stores and then cancelled. A real link near 1 Mbit/s may do the same. Stores that are begun again do not wait for the allowance. Neither was tried on real processes.

**Test.** `TestAQuickStoreIsNotCreditedWithASlowOnesBallots`. `TestACrowdIsCountedOverAThinLink` is unchanged.
