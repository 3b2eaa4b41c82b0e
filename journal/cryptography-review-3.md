# A review of version 3's cryptography

A format cannot change once polls use it, so a model that wrote none of the code read it first, looking for attacks. This was one short reading, and is no audit. **No format changed.**
It covered the new provers' and verifiers' statements, admission, ballots, the plan, the reading of requests, and the member's share. Times are from busy cores of an AMD EPYC.

## What broke

| Finding | |
|---|---|
| [In a fork, an honest member could answer two totals](bugs/second-answer-in-a-fork.md), in two ways | Mended. Both lay in what the operator keeps between calls, and not in the scheme |
| [A free quote could take a replica 189 ms for 62 KB](bugs/quote-of-many-picks.md), and more for more | Mended. We had believed that 19 ms was the worst |
| [The time to make a ballot showed the number of picks](bugs/time-showed-the-number-of-picks.md) | Mended in Go |
| The tests that we ran missed three kinds of reused randomness | Each has a test now |

The first test of the two draws failed for the wrong reason: its total was bound to the first draw, and so was refused. It now binds the second, and the old code goes on to send the share.

## Planted faults

The tests that bear on each part caught 17 of 20.

| Part | Caught | Missed |
|---|---|---|
| Shares | d_j, or the total, left out of the chain; the key share, or the prepared proof, not wiped | |
| Dealings and openings | no check of e4; smudging for only k slots; a release from unverified dealings | two seats with one r; a fixed seed over the stored r |
| Admission and rules | the last cube dropped; too few powers; Λ without 1 + d; the bit a set with no pick; the cubes' number not absorbed; the cell minimum less one | |
| Changes | a change key without the code; a parent with another weight; a parent other than the one named; another job's digest | one seed for every change |

## What held

These are arguments from reading, but for the last.

- **3⌈min(B, 199)/3⌉ powers.** Given p_1, the two cubes of i = 0 fix p_3 and then p_2. Each later i cubes only p_i and p_(i+1), which are fixed since i + 1 ≤ 3i. Its third cube gives p_(3i+3), and the sum and
  difference of the others give 6p_(3i+2) and 6p_(3i+1). So the first m − 1 cubes fix m powers whenever 3 divides m. No precinct has over min(B, 199) ballots.
- **The cubes' number, absorbed only when it is not zero.** The job digest fixes it already. It has 8 bytes and the root that follows has 32, so neither can stand for the other.
- **Abstaining lifts every limit.** With a = 0 the first limit makes a sum of bits and a slack zero, so nothing is picked. With a = 1 every limit holds, and something is picked.
- **A parent without its own parent.** Its header has that one's digest, and the change's header has its digest, so every byte is still bound. The box and the audit both want the parent's very row, which covers its
  change key, and the change must have its credential. So the registrar cannot make a change, and no change moves to another pass, weight or cell.
- **65,536 cells.** The cap only refuses polls. A roll has at most 8^8 cells, which fit 32 bits, and the breakdowns are checked before they are multiplied.
- **Old operator keys.** In neither version is what a member stores or proves of an opened slice a hint at z: r and x are the dealers'. Each slice has a fresh r, and a member opens only proved sums.
- **The chains.** We found nothing that shapes a statement and is not absorbed before its draw, itself or through the job digest. A share's place values follow from t.
- **Admission's arithmetic.** Both sides of β² ≥ 4096·N·Λ fit 128 bits, and what a request clamps to 31 bits is then out of range.
- **Version 2's admission.** 100,000 random specs, of which 21,357 were admitted, gave the same slots, β, counters, sizes and words of refusal here as in version 2.1.

## Left open

**A refused request can still take 15 ms for 4 KB, and 24 ms for 138 KB,** where a replica charges its caller for 1 ms and holds the state's read lock. Half or more of that is the search for what would fit.
`go test ./internal/protocol/records -bench Hostile` shows it. The search could run in the client, or outside the lock and at its true price.

It has since moved to the client (`records.CheckFit`), and the request of 4 KB takes 0.6 ms. The guess was wrong for that of 138 KB, which still took 19 ms on a busy machine: four fifths of that is checking
its 8,192 categories, twice. A replica now charges for a request's length, but still checks it under the lock.

## Not checked

The lattice estimates and the noisy-hint assumption; the tables' soundness bounds, beyond running their tests; the assembly; that pooled memory is wiped; all JavaScript; the boxes' and the rules' handling of totals, so also the tests that one keeper
cannot sign twice and that voter B + 1 is refused; and a fork or a reset of a whole network.
