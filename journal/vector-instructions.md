# Vector instructions for the field and the hash

All figures are mine, on one core of a 32-core Xeon (Emerald Rapids) that other work was sharing, at a load of 10 to 30.

## The problem

Even with commitments made early, the close of `rush` needs 1,800 share proofs finished and verified: 29 CPU-seconds
in plain Go, or 0.9 s of all 32 cores, against a target of 1.5 s for everything. The work is NTTs, inner products and
short hashes. The modulus is below 2^51, so AVX-512 IFMA can multiply eight elements at once.

## Result

Standard profile, 6 of 10. The two builds ran alternately, five times each. Median, and range in brackets, in ms:

| | Plain Go | AVX-512 | Gain |
|---|---|---|---|
| finish a share from its commitment | 13.9 (12.8–15.4) | 2.74 (2.41–3.08) | 5.1 |
| verify a share | 2.03 (2.02–2.56) | 0.61 (0.58–0.75) | 3.3 |
| verify a ballot, with signatures | 0.72 (0.62–0.89) | 0.38 (0.31–0.43) | 1.9 |
| make a dealing | 56.2 (52.0–58.7) | 16.3 (15.3–17.8) | 3.4 |
| verify a dealing | 7.85 (7.08–8.21) | 2.34 (2.22–2.53) | 3.4 |
| make a whole share | 32.5 (30.6–44.3) | 8.51 (8.36–10.1) | 3.8 |
| make a ballot | 5.43 (5.05–7.34) | 1.79 (1.71–2.11) | 3.0 |

No proof byte changed: the pinned proofs pass with either set of kernels, and in WebAssembly. To repeat, run
`go test -run - -bench . -cpu 1 ./internal/bfv ./internal/ballot` with and without `GODEBUG=cpu.avx512f=off`. Do not compare
against `-tags purego`. It also turns off the standard library's own assembly, which makes SHA-256 up to seven times slower.

| Kernel | Plain Go | AVX-512 |
|---|---|---|
| NTT of 2,048 (plain is Lattigo's) | 17.9 µs | 3.2 µs |
| NTT of 512 | 3.9 µs | 0.70 µs |
| 2,048 products, reduced | 3.4 µs | 0.57 µs |
| 2,048 products, summed down columns | 2.6 µs | 0.16 µs |
| unpack 2,048 elements | 2.6 µs | 0.28 µs |
| 16 hashes of a share's column (plain uses the SHA instructions) | 11.1 µs | 4.5 µs |
| 16 hashes of a nonce | 1.57 µs | 0.34 µs |

## Choices

- **The butterfly.** The usual lazy NTT keeps values below 4Q, which here is 53 bits, one more than the multiplier takes.
  Staying below 2Q costs 11 instructions a butterfly. Instead, values grow freely, and only the operand about to be
  multiplied is shrunk, in two instructions, because the multiplier ignores the high bits. That makes 8.
- **The inverse NTT uses forward butterflies**, and a scaling at the end that it needed anyway. The usual inverse
  butterfly doubles its values at each layer, and would need 11 instructions again. The inverse came out a little
  faster than the forward transform.
- **Sixteen lanes of SHA-256 beat the SHA instructions**, which take one message at a time. I had expected a narrow win;
  it is 2.5 times on long messages and 4.7 on short ones, where the library's cost per call goes too. There is one
  kernel, for any sixteen messages of one length. Columns, nodes and nonces are laid out for it in plain Go.
- **Assembly by hand, with macros**, and no generator: there are few loops, and building and checking need nothing but Go.
- **Masks for ragged ends.** Rows have lengths like 189. The tests put every operand against an unmapped page, so a kernel
  that strays past the end crashes them.

## What failed, and wrong guesses

- I planned the butterfly around IFMA running on one port. Timed, it runs on two (0.18 ns against 0.17 for an addition),
  so counting instructions is all that matters.
- Gathering columns with `VPGATHERQQ`: committing to a share took 5.63 ms at best against 5.82, well inside the noise. Removed.

## What stands in the way now

- **A ballot's verification missed the aim of three times.** Two Ed25519 checks are about a third of it. Another fifth is
  SHA-256 over single long messages (the ballot's digest, the chain), which lanes cannot help. Verifying signatures in
  batches, or sixteen ballots side by side, would be next.
- **Cold memory.** A process that has given its scratch memory back pays for page faults: finishing a share then takes
  3.4 ms and not 2.5. An operator's first share after a quiet spell is like that.
- Finishing a share is now half NTTs. Committing is half SHA-256.
- AES-CTR for the challenges is 5 to 10% of verifying. VAES might halve that; I did not try it.
- Processors without IFMA, and ARM, run plain Go for the field. Size those machines by the left column.
