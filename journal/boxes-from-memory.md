# What a box keeps in memory for a ballot

A profile of 3.1 gave the boxes 1,369 of the 3,085 µs that a ballot cost all nodes. Their store and index took 227 of that, and hashing 161, since a sum read and hashed again what had just been checked.
A prototype that kept both in memory, with no bound on the index and wrong after a restart, saved a tenth of a box's time.

## Each change

`BenchmarkShard`, with two other loads: three box processes at 2 of 3, on three cores of a busy AMD EPYC. Two builds ran side by side, once each. The figures are all three boxes' CPU for a ballot, in µs.

| Change | One poll, 600 a second, ten to a store | 100 polls, 300 a second, six to a store |
|---|--:|--:|
| Recent entries | 1,269 → 1,298 | 1,360 → 1,335 |
| Ciphertexts from memory, and sums from 8 rows on | 1,219 → 1,197 | 1,370 → 1,467 |
| Those two together | 1,183 → 1,113 | 1,499 → 1,531 |
| The filter | 1,152 → 1,110 | 1,426 → 1,391 |
| **All three** | **1,269 → 1,183** | **1,534 → 1,542** |

Such pairs seem good to about 3%, so **the first change showed no gain by itself,** and the whole is 7% where the prototype had 10%. In the second column the newer builds also do the adding that the older left for the close.

- **Entries.** The last 25,000 to 50,000 that a change read or wrote stay in memory, as does the finding that there is none. Only changes fill it, and they come one at a time, so it cannot go stale. It serves a poll of any age or size.
- **The filter.** That left one lookup, a miss, and I guessed that Pebble's own filters would make it cheap. It took 3% of the time. A Bloom filter of 2 MiB now has every key of the polls after the last that the index had at the start.
  After two million keys it begins again, for later polls. A set of each poll's entries, as first designed, would have had to drop the largest poll first.
- **Ciphertexts.** Up to 32 MiB of those that were just checked wait for their rows. They are keyed by the whole row, and a change of vote still goes by the disk. Sums fell from 6.3% of the profile to 0.9% in the one poll, but the copy takes some of that back.
- **Sums begin at 8 rows, not 64,** or a small poll's ciphertexts would be gone from memory before they were added. The 100 polls have 45 ballots each, so the older build left all of their adding for the close, outside these figures.
  At a close of 100 such polls the totals, with all the adding before them, were 0.7% of the boxes' time for those polls' whole lives.

## What is left

In the one poll, of all three boxes' time: proofs 34%, the kernel's writes and syncs 9%, signatures 7%, HTTP/2 and TLS about 10%, the index 5%, the first hashing 4%. Allocation is 10%, within those, and the collector 1%.

| Not built | Why |
|---|---|
| Writing past the page cache | In a loop of 330 KB writes and syncs it took 10 to 11 µs a ballot, against 18 to 25. That is 2% of a box, and would need padded segments and a second way for file systems that lack it |
| Dropping pages once they are synced | 22 to 24 µs in that loop: no gain |
| Less garbage in a proof's check | It is a quarter of what a box allocates. The largest part is AES's state for each draw, which the standard library does not let be reused |

**At rest** a box took 8 to 10 ms a second, three quarters of it the runtime waking for timers. The fetcher's two, eight times a second, now sleep while nothing is lacking. That gain was not measured alone. Most of the rest are the process's, and not the box's.
