# Slices that are their own anchors

[The specification](../docs/cryptography-3-committee.md) has the result. Three readings led to it, each by a different model, which attacked the one before and built a prototype.
A fourth derived the opening, binding and hiding again. Figures are measured unless they say otherwise, on shared cores: trust the ratios.

## The problem

Version 2 made the close quick with *anchors*. Each member sent one of 129 KB while voting was open, which took 11 ms to make, and the ledger had to pace and check them. They were named in 77 files besides tests.
Its slices also stopped at 256 slots of one ciphertext. That ruled out real surveys, cross-tabs and transferable votes.

## First reading: let the dealer make the anchor

Anchors add up, and so do their openings. So the dealer can make the anchor, and encrypt its short opening to the member.

| 6 of 10, 16 options | Plain | Anchored | New | New, projected |
|---|--:|--:|--:|--:|
| sent before the close, KB | 0 | 129 | 0 | 0 |
| work that can precede the close, ms | 5.9 | 11.0 | 2.9 | 1.4 |
| work after it, ms | 2.7 | 0.71 | 1.3 | 0.84 |
| verify a share, ms | 0.73 | 0.28 | 0.44 | 0.55 |
| a share, KB | 98 | 46 | 70 | 42 |

A poll fell from 4.1 MB to 3.2, but the close got slower. The *projected* share showed the opening short by 136 random subset sums, with no trit test. We dropped it because it adds ring-SIS to the assumptions.

| Also weighed | Why not |
|---|---|
| A ring of degree 4,096 | A ballot of 53 KB, against 34. It is the way to go beyond 2,048 slots. |
| A modulus of 45 bits | It saves 3 KB a ballot (computed), and needs a second field in assembly and JavaScript. |
| Resharing, for long polls | Reshared three times, 6 of 11 is captured by a fifth of the stake with odds of 4.6%, against 0.1% for a fixed 11 of 21 (computed). |
| One multiplication | A 31-bit product and 30 bits of noise already pass q. |

## Second reading: what broke

**A forged slice gave away the operator's key.** That takes k lying replicas, or a bug.

| The member checks | The attack |
|---|---|
| nothing | one share's value gives the whole key |
| only what its share proves | whether 3,428 slices open gives all 2,048 trits |
| e4 too | none opened, and guesses were at chance |

**A second decryption gives away the job's key.** Two answers at 2,048 slots were solved in 5 s, and 200 of 200 ballots read. At 256 slots there had been a margin. We found no cheap cure.

**Wide totals need much smudging,** a dealt value for each slot.

| Cheaper smudging | Verdict |
|---|---|
| Dealers' encryptions of zero, or a mask from the key | Unsound: the slots then give exact equations in the key. |
| Members' own smudging | It costs 41 bits of room with integer points, and at least 10 with roots of unity. Dealt smudging costs 2.6 (computed). |
| Pseudorandom secret sharing | 462 seeds at 6 of 11, whose outputs must be proved. |
| Packed Shamir sharing | More than t members must answer. |
| Pages dealt during voting | Sound, and it would save 70% at a turnout of 30%. But it adds a deadline to miss. |
| **Several planes of e2 in each element of A3** | It halves a large dealing: 8.0 MB to 4.1 for 20,000 ranked voters at 6 of 11. |

**The lock.** The obvious design has the organiser add a ciphertext. With no proof, c1 = 2^40 makes the shares spell out the key. With a pad that nothing binds, the organiser can release any result.
One pad over several sums shows their differences. So the organiser gets a slice instead.

## Third reading: make the close cheap again

| 11 of 21, 16 options | Version 2, anchored | Second reading | Third |
|---|--:|--:|--:|
| share, KB | 46 | 70 | 49 |
| work after the close, ms | 0.55 | 1.03 | 0.45 |
| verify a share, ms | 0.23 | 0.35 | 0.23 |
| work before the close, ms | 9.7 | 2.4 | 6.2 |
| dealing, KB | 868 | 868 | 671 |
| operator key, KB | 39 | 26 | 13 |

A share proves only the head of A1. Small values are folded, several to an element. The trit test runs before the close, the digit planes are added up first, and the code is longer.

| A share's code length | 4,096 | 8,192 | **16,384** | 32,768 |
|---|--:|--:|--:|--:|
| KB | 61 | 54 | **49** | 46 |
| prepare, ms | 2.0 | 3.4 | **6.2** | 11.8 |

The price is memory: 1.6 MB for a prepared share, where 8,192 would hold about 1 MB (computed).

| Rejected | Why |
|---|---|
| Verifying t shares together | Each has its own challenges. Only the total's hash and transform are common: 0.02 ms. |
| Fewer than t dealers | A lying leader picks the dealers, so the threshold falls. |
| Digits in base 5 | The test polynomials grow by more than the columns shrink. |
| Dropping e2_s | It halves the witness, but the key would hide the smudging that hides the key. |

It found three more faults.

- **A release could be stolen.** The releasing code was handed another poll's slice under the same lock key, disguised by one trit. It opened, and the release unlocked that other poll.
- **The hiding argument failed for a short last plane,** at K = 5,000 and 10,098. We know no attack. Rounding K up to a multiple of N mends it.
- **One false sum of 683 slots gave the whole key,** with no fork and no corrupt member. Whoever vouches for a total must be trusted like a replica.

## Building it

| Question | Choice | Instead of |
|---|---|---|
| Two versions at once | One API, in which the job's version selects. Version 2's own code is in `v2_*.go`. | A subpackage, which would have had to export the ring, the digits and the dealer's shared half. |
| What a member stores | r under the stream of a 32-byte seed, and the slice. An opening is then secret only in its first 32 bytes, in both versions. | r in the clear, as a second type with its own rule for erasing. |
| What `Release` takes | The dealings, which it verifies against the job. | A summed slice, and a warning. The theft above would then be one careless caller away. |
| Short operator keys | A new parser. The old one still refuses them. | One parser for both. Old rules would then register a key that sinks every version 2 poll that draws it. |
| Reading digits | A multiplication by the reciprocal, and one correction. | The prototype's `%` and `/` by σ and φ, whose time depends on the secret. |
| Which W a share absorbs | The one before padding, which also chooses the row. The engine pads each plane. | The padded one, as in the prototype. Padding depends on the row, and the two readings choose different rows at K′ = 4,096. |

What each change to the engine gains, for a share's 14,007 trits under a trivial statement. Each line adds one to the line above. These are medians of 151 runs, taken in turn.

| | Proof, KB | After the close, ms | Verify, ms |
|---|--:|--:|--:|
| version 2's row | 66 | 0.94 | 0.30 |
| the new row | 49 | 0.74 | 0.24 |
| the trit test before the close | 49 | 0.55 | 0.24 |
| planes added up first | 49 | 0.36 | 0.18 |

Times as ratios to version 2's, with the targets in brackets. They are medians of five runs of `BenchmarkCommittee` on a loaded machine. Every size met its target.

| Poll | Make a dealing | Verify it | After the close | Verify a share |
|---|--:|--:|--:|--:|
| 16 options | 0.60 (0.75) | 0.79 (0.95) | 0.85 (0.9) | 0.84 (1.05) |
| 2,048 slots | 1.1 (1.6) | 1.3 (1.7) | 1.3 (1.6) | 1.2 (1.7) |
| 594 slots, 16 groups | 4.2 (5) | 2.9 (3) | 4.2 (5) | 3.1 (4) |
| 5,000 ranked | 5.9 (7) | **4.15 (4)** | **8.2 (8)** | 6.0 (7) |
| 20,000 ranked | 20 (24) | **15.4 (15)** | 31 (42) | 28 (33) |

Three miss by under 4%, which is well inside the runs' spread: the slowest of five was typically a third above the quickest. With 16 options the slowest runs were 23, 5.7, 0.64 and 0.27 ms, and version 2's were 35, 5.3, 0.71 and 0.26.
Opening and preparing take 0.64 of version 2's anchoring and preparing, against a target of 0.7.

The timing test found no leak in opening: |t| was at most 1.5 over 58,000 calls, where 0.2 µs would have shown, and a planted branch gave 200. That is for AVX-512 only.

## Wrong guesses

- The first reading found "no sound way to shrink the dealings". Folding took off 23%.
- It took a slower close to be the price of losing anchors. It need not be.
- It let a member trust its slice. The second reading stole the key through that, and the third found holes in the second's own packed A3 and lock.
- We expected an e3 of t + 1 to be refused. It carries into e2's lowest digit, and gives a slice with another short opening, of another x. That is harmless, since no slice has two. The test now puts e2 at its bound too.

## Not done

The built code has had no adversarial review by someone who did not write it. A throwaway Python verifier, written from the specification by the same author, accepted the recorded vectors' chains, equations and slots.
It left out the folds and the Merkle paths, which have not changed.
