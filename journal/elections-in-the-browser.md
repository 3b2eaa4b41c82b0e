# Elections in the browser

No leaf has a wide poll's counts, any ranking or any winner. So the pages, the module and the second verifier must each work them out.
All times are from three cores of a shared AMD EPYC virtual machine of 32, whose load went from 20 to 220 meanwhile. Trust only large differences.

## Who counts

A gateway could count and serve the winners. The page's check would still have to count, so that would save only the first view, and be a fourth count to keep. It was not built.

- **The module's count** takes the very steps of `internal/count`, so that a page and the command give up on the same ties.
- **The verifier's** was written from [counting.md](../docs/counting.md) before its author had read `internal/count`, apart from the opening lines of one test. That author had read which rule applies to which question, the lot's seed and the quorum in Go,
  since the document lacked them. It has them now, and what the winners are when a tie matters. One author wrote both counts, so they are less independent than the rest of the two programs.

Both agree with Go on 3,000 small random counts, in a test. Both gave every published stage of five Scottish wards of 2017, of 973 to 14,207 ballots, in under 30 ms each. Those files are not in the repository.

## Finding the rankings

200 precincts of 100 different rankings, in Node:

| Method | Time |
|---|--:|
| The document's: a divisor in common with X^q − X, and then a new power for each split. The verifier keeps it | 15.8 s |
| Without X^q, and squaring with half the products | 6.1 s |
| One power for all splits, since 2^17 divides q − 1, with one small inner loop. The module has it | 1.4, 1.6 and 2.4 s |

We guessed 1.5 s for the second, at 5 ns for a product. It was nearer 18. The third's two changes were not timed apart.
Fixed shifts would let voters search for two rankings that none of them parts, so the module's are random. The verifier's are fixed, but it goes on until they part.

## The widest ballot

The target was 2 s in a browser slowed four times. `BenchmarkWidestBallot` first gave 5.5 s for a pick of 2,048, 2.9 s for 9 of 40 ranked, and 6.4 s for a ranking of 37 with ties, whose proof is longer still.
Much of that was the benchmark tapping at once, and so waiting for the warm-up too. It now times both cases. Profiles in Node showed these:

| Cost | Its part before | Now |
|---|--:|---|
| Each pick met each option, so that none chose an address | 16% of the pick | 3%: it meets words of 16 options |
| The linear tests were multiplied out term by term | 16% of the pick, 7% of the ranking | by transforms, which rose by 3 to 4% |
| `flatMap` built 46,620 forms | 22% of the ranking | each is written directly |

With 5 s of reading, as the median and the worst of three:

| Load | Pick | Transferable vote | Ranking |
|---|--:|--:|--:|
| 20 to 60 | 1.77, 1.86 s | 1.01, 1.05 s | 2.05, 2.11 s |
| about 200 | 2.22, 3.55 s | 1.35, 1.39 s | 2.12, 2.19 s |

So the ranking misses the target, and the pick does on a crowded machine. What is left is spread thin, with SHA-256 the largest at 14 to 19%. Several workers for the Merkle leaves were not tried.

**A shorter warm-up was tried, and dropped.** Three rehearsals on 16 options, in place of one whole ballot, took the pick from 4.06 s to 2.98 s for a voter who taps at once. But one who reads for 5 s went from 1.50 s to 1.73 s, and nobody answers 2,048 options sooner. The ranking then took 3.90 s and 2.18 s. Each is the median of three, in one run.

### A second round

No change alters a ballot's bytes. Each row adds one. They are ms in Node, as the best and the median of 15 ballots, made in turn from the same seeds on one core, at a load of about 120.

| Change | Pick | Ranking | 16 options |
|---|--:|--:|--:|
| None | 167, 302 | 226, 386 | 84, 125 |
| Merkle leaves are filled a row at a time, at a stride that is no power of two | 204, 279 | 238, 408 | 72, 121 |
| Grinding and the secret stream hash one short buffer, with no new object | 170, 252 | 238, 365 | 59, 114 |
| The sumcheck's first round stays in the base field, and three tables are only summed | 204, 243 | 214, 358 | 61, 93 |
| A pick's inner loop has no iterator | 148, 239 | 197, 349 | 72, 104 |

Together that is a fifth for the pick and a tenth for the ranking. No one of them is clear of the noise. We blamed the cache for the leaves' 14%, and were mostly wrong: it stayed, so it is probably the inlined transform.

**The shorter warm-up came back,** as four small ballots, picks and rankings in turn, which stop at the voter's tap. Only a ballot of over 256 counters has it. In the slowed browser, as the median and the worst of three, in one run of each:

| | Pick, after 5 s | At once | Ranking, after 5 s | At once |
|---|--:|--:|--:|--:|
| Before | 1.70, 1.85 s | 3.61, 3.67 s | 1.61, 1.91 s | 3.76, 3.96 s |
| With all these changes | 1.43, 1.52 s | 2.25, 2.33 s | 1.45, 1.49 s | 2.79, 2.86 s |
| The same, later, at a load of about 50 | 1.32, 1.41 s | 2.06, 2.50 s | 1.45, 1.48 s | 2.49, 2.68 s |

The old code met 2 s too on that day, so its earlier miss was partly the machine's. A tap in the instant that the form appears still misses, since it waits for the prover to load and be compiled. WebAssembly and several workers were not tried.

## Descriptions

They are one file, fetched when a voter first asks. A file for each option would be smaller, but would tell the gateway which candidates a voter reads about.
