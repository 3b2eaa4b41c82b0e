# A second proof engine, for ballots

Figures are mine unless marked, on one core of an AMD EPYC, 6 of 10, 16 counters. The machine was crowded (a load of 70 to 90 on 32 cores), so
each time is the median of five runs that alternated with version 1's. *Computed* sizes come from the prototype's model, which the built engine matched to within 60 bytes.

## The problem

A ballot was 53.4 KB, of which 40 KB was its proof, and bytes are most of what the network costs. The prototype had found that retuning the old engine gives only
46 KB, and that a sumcheck on the trits, with only half of them committed, gives 33. It also found that dealings and shares prove five times slower that way. So there are two
engines, which share `field`, `transcript` and `merkle`.

| | Version 1 | Now | |
|---|--:|--:|--:|
| a ballot, bytes | 53,400 | 33,600 | 0.63 |
| verify it with both signatures, AVX-512, ms | 0.247 | 0.228 | 0.92 |
| AVX2 | 0.256 | 0.257 | 1.00 |
| portable | 0.429 | 0.640 | **1.49** |
| make it: AVX-512, AVX2, portable | 1.3, 1.7, 3.1 | 3.1, 3.6, 5.9 | 2 |

The target was 1.15 with AVX2 or better. Portable code misses it, and nothing was tried there: the verifier multiplies 20 columns by three matrices of 73 by 32, which only vectors make cheap.
The prototype took 1.03 and 1.12. We differ from it in working out only the 4,258 entries of eq that are used, and not 8,192; I did not measure that step apart.

To repeat: `go test -run - -bench 'Ballot$|Kinds' -cpu 1 ./internal/crypto/ballot`, with `GODEBUG=cpu.avx512f=off` and then `cpu.avx2=off` too.

Later, on a quiet machine, version 1 (f12dae1) and version 2 (8515654) in turn. All three runs are shown.

| | Version 1 | Version 2 | Medians' ratio |
|---|--:|--:|--:|
| a ballot, bytes | 53,095, 53,607, 53,319 | 33,654, 33,654, 33,462 | 0.63 |
| verify it, AVX-512, ms | 0.334, 0.327, 0.345 | 0.322, 0.330, 0.332 | 0.99 |
| AVX2 | 0.334, 0.336, 0.340 | 0.344, 0.358, 0.332 | 1.02 |
| portable | 0.89, 0.61, 0.72 | 0.85, 1.07, 0.89 | **1.24** |
| link to form: 83.7 KB in 5 requests; on Slow 4G, s | | 2.82, 2.73, 2.60 | |
| on 3G | | 8.34, 8.31, 8.38 | |
| making the ballot with the whole browser at a quarter speed, s: median of five; worst | | 0.55, 0.61, 0.50; 0.76 | |

The last three are `go test ./web/browsertest -run '^$' -bench 'LinkToForm|Ballot$'`.

## Whose bound?

The folds must force every row to be a polynomial. SmallWood's published bound for that is binomial(S, K + 1)/q^η. The design had a lemma of its own, which divides that by
binomial(Y, K) and saves a fold or two.

| Committed entries | Our lemma: L, T, η; bytes (computed) | Published bound | Cost |
|--:|---|---|--:|
| 2,176: the reference ballot | 39, 21, 10; 32,943 | 32, 20, 11; 33,568 | 625 |
| 3,072 | 39, 21, 10; 36,022 | 39, 21, 12; 36,800 | 778 |
| 4,096: 256 options | 54, 23, 11; 39,061 | 47, 22, 13; 39,959 | 898 |

The design asked for the published bound where it costs half a kilobyte. **I took it in every row**, at 2% of a ballot. One row on our lemma would leave the whole lemma to be
reviewed, and a reader could not tell from a poll which argument protected it. The price: the longest Merkle path now takes the reference ballot to 34,070 bytes, and 16 options for a million voters have a median of 34,043.

Its 2,176 entries and 129 for the pads are one more than 72 rows hold. Leaving one bit of a single choice uncommitted would save that row, 127 bytes. It would be a special case in every prover, so it stays.

## The prover's randomness

A prover that forgets its masks still verifies, so the JavaScript one must be pinned by vectors, and needs a seeded stream that it can afford.

| Stream | In JavaScript | |
|---|---|---|
| ChaCha8, as version 1 had | Go's own variant, to be written out | |
| AES-CTR, as for challenges | a table lookup on secrets, unless WebCrypto is there | |
| **SHA-256 of the seed and a counter** | nothing new: the tree needs SHA-256 anyway | about 1,000 hashes a ballot, beside 53,000 blocks for the tree |

The masks are seeded by the ballot's seed *and its statement*. A ballot is then a function of its pass, its answers and one seed, which gave two things that nobody had asked for.
A seed used twice by mistake cannot open one commitment twice. And a challenge now makes the proof again too, so a voter's second device catches a page whose masks are broken.
Since a challenge holds the answers as they were given, nothing has to decode bits back into answers.

## Planted faults without switches

λ1 = 1 and λ2 = 0 have to be shown to let a forger in, and the product may hold no switch. The verifier replays the chain in one step and checks in another, so the test changes the
challenges between the two. I added λ1 = 0, which lets in a false e. The patched F and the row that is no polynomial have no fault to plant, since they rely on luck: with 32 columns they
succeed as often as the bounds predict. The forger is a second prover in schoolbook arithmetic, and when it is honest it must give the real prover's bytes. It shares the real one's step 7,
which is checked only by true statements verifying, by the rank test and by the JavaScript prover.

## The smaller dealing

A dealer picks t − 1 of its shares freely. Taking each to be the negative of that member's mask makes C2 zero: 531 KB becomes 465. Making and verifying a dealing took the same time as before, within the noise
(10.4 and 10.5 ms; 1.47 and 1.46). Summed slices keep their zero C2, so that nothing about shares changed. Leaving it out there too would save 13 KB for five members of ten, in each check of a result.

## An NTT of our own

Lattigo's butterflies reduce with an `if`, which the prototype found to be a branch on the secret for 386, arm and riscv64. Its remedy was a textbook NTT on those machines only. But q leaves 13 bits of a word
spare, so a lazy NTT needs no comparison anywhere. Ours takes 18.3 and 18.4 µs forward at 2,048, where Lattigo's took 16.3 and 18.7, and 17 to 20 back against 18 to 21. So there is one portable NTT in place of two, and
the product no longer links Lattigo. The tests still compare with it.

## Timing

`make test-timing` compares two classes of secret by Welch's t, in 14 cases, and plants a leak in two more to show that it could see one.

All three runs were on the crowded machine, and none found a leak. Two missed one of their planted leaks, so they say little of whole ballots.

| Run | Largest t of the 14, where 5 is a leak | Planted in a whole ballot | Planted in the NTT | Would show in a whole ballot; in encrypting |
|---|--:|--:|--:|--:|
| AVX-512, 10 s a case | 2.8 | **4.3, missed** | 450 | 27 µs; 10 ns |
| AVX-512, 20 s | 3.6 | 19.7 | 793 | 23 µs; 10 ns |
| portable, 20 s | 2.7 | **3.9, missed** | 23 | 82 µs; 150 ns |

AVX2 was not run. How many options a voter picked is the length of a list, and so must show, by nanoseconds.
