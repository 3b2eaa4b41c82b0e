# The proof engine: what an early commitment keeps, and how little arithmetic will do

Figures are mine unless marked: one core of a 32-core Xeon that other work was sharing, standard profile, 6 of 10,
16 counters, plain Go. "Counted" means worked out on paper and not built.
[vector-instructions.md](vector-instructions.md) has the later, faster figures. To repeat these, with
`GODEBUG=cpu.avx512f=off,cpu.avx2=off` set: `go test -run - -bench . -cpu 1 ./internal/crypto/bfv ./internal/crypto/ballot ./internal/crypto/proof`.

## The problem

When 300 polls close in one second, 1,800 share proofs or more fall due at once. The earlier prototype took 34 ms for
each, and found that 22 ms of it, the rows and their Merkle tree, does not depend on the total. So members commit during
voting. But then 3,000 commitments sit in memory for as long as the polls are open, 50 of them in a busy operator.

## What a commitment keeps

| Option | Memory for one share | Work left for the close |
|---|---|---|
| The whole codeword, 118 rows by 8,192 columns (counted) | 8.9 MB, or 27 GB for 3,000 | opening a column is a copy |
| Also the rows' cubes and their values on two blocks (counted) | 3.1 MB | about a fifth less arithmetic, but 2 MB more to fetch from cold memory |
| **Coefficients, salts and tree** (built) | 1.2 MB | 61 columns evaluated again: 4 million products, 3 ms |

The third won. It has a second merit: the codeword never exists at all. The prover evaluates and hashes 512 columns at a
time, which fit in the second-level cache.

## Paying for the 3 ms

The specification suggests multiplying on 4L points outside H. The result is the same polynomial on any points that
are enough to fix it, so the prover takes the fewest. No proof byte depends on this.

- The points of a large NTT fall into runs of L on which x^L is constant (`field.Domain`). A row has L + T + 3
  coefficients, so one run costs T + 3 products and an NTT of size L. The first layers of the large NTT vanish, and so do
  the 1,024 points that the ballot's code (3,072 of 4,096) does not use.
- Σ v·w has fewer than 3L coefficients, and on H both factors are known without any transform. So each row of Aᵀr takes
  three NTTs of size L, where the plain way takes one of size L and one of size 4L.
- The quotient needs three runs, or four for a ballot. Z is constant on a run, so dividing by it is one inversion.

| | Earlier prototype | Here, median of 5 | In NTTs | Target |
|---|---|---|---|---|
| make a share | 34 ms | 32.5 ms | 1,694 | 2,100 |
| its part after the close | 12 ms, with the codeword kept | 13.9 ms | 719 | |
| verify a share | 2.5 ms | 2.0 ms | 111 | 160 |
| make a dealing | 59 ms | 56 ms | 3,010 | 3,700 |
| verify a dealing | 7.5 ms | 7.9 ms | 364 | 480 |
| make a ballot | 4.9 ms | 5.4 ms | 281 | 330 |
| verify a ballot, with two signatures and its digest | | 0.72 ms | **34.4** | 32 |
| verify a ballot's proof alone | 0.51 ms | 0.48 ms | 26.8 | |

The load moved between runs, which is why the last columns do not follow exactly from the times.

**The one miss.** In plain Go a whole ballot takes 34 NTTs to verify and not 32. Nine of those are the statement's own
transforms. I tried four other inner-product loops on 128 elements: no unrolling 116 ns, by two 90, two rows at once 89
each, against 90 for the loop in use. Winograd's pairing took 68, which would save about one NTT, and was left out.

## Lattigo

Its butterflies take their twiddle factors as an argument, so they serve the runs above as they are. But its `ring`
package imports `net/http`, `testing` and testify. A program that only makes and verifies a ballot came to 1.65 MB of
gzipped WebAssembly with it, and 0.96 MB without. The voting page has 2.5 MB in all, so WebAssembly gets textbook
butterflies, tested against Lattigo's. Proving a ballot under Node went from 26 to 37 ms. I had expected the emulated
64-bit multiplication to need a reduction of its own there; at a fifth of the 200 ms allowed, it does not.

## Smaller choices

- **Secrets come from ChaCha8**, seeded by the operating system, and not from the AES-CTR that draws challenges. Without
  AES instructions, as in a browser, Go's AES indexes tables by its key.
- **Scratch memory** is an arena in a `sync.Pool`, wiped on release. An idle process loses it within two collections.
  A commitment is allocated apart, or it would pin whichever large arena it happened to draw.
- **`Commit` does not check that the witness is trits.** Soundness is the verifier's business, and this way tests can hand
  a 2 to the real prover.
- **No switches for flawed verifiers.** The verifier is a list of steps, and the tests put the steps together again with
  one left out. The forgers run against `bfv.VerifyVote` with a stuffed ciphertext, and at every row of the table.
  I checked the tests in turn by removing each of the five checks, one fold, the blinding and the salts from the real
  code: each removal failed a test.
