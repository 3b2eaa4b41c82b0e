# Vector instructions for the field and the hash

All figures are mine, on one core of a 32-core machine that other work was sharing, at a load of 10 to 30. It was a Xeon
(Emerald Rapids), except in [the section on AVX2](#without-ifma-avx2-and-fma), which came later.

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
`go test -run - -bench . -cpu 1 ./internal/crypto/bfv ./internal/crypto/ballot` with and without `GODEBUG=cpu.avx512f=off,cpu.avx2=off`.
(Plain Go has since gained a faster packer, and hashes in pairs.) Do not compare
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
- ARM, and x86 without AVX2, run plain Go for the field. Size those machines by the left column.

## Without IFMA: AVX2 and FMA

Zen 2 and 3, Skylake and Cascade Lake have no IFMA, and ran plain Go. Half of that time was NTTs, and a seventh SHA-256.
So there is a third set of kernels, which multiplies in floating point. The aim was 2.2 times on shares and dealings.

These figures are from an EPYC (Zen 5) with features turned off. **None is from one of the processors named above.** Intel's
have two ports for floating point where AMD's have four, so expect less there. The builds ran alternately, five times each.
Median, and range in brackets, in ms:

| `GODEBUG=cpu.avx512f=off` | Before | AVX2 | Gain | With `cpu.sha=off` too: before, after | AVX-512 |
|---|---|---|---|---|---|
| finish a share | 11.1 (9.8–14.5) | 3.04 (2.87–3.26) | 3.7 | 11.0, 3.38 | 1.92 |
| verify a share | 1.74 (1.47–2.06) | 0.67 (0.58–0.69) | 2.6 | 1.82, 0.78 | 0.39 |
| verify a ballot | 0.53 (0.46–0.58) | 0.31 (0.25–0.32) | 1.7 | 0.69, 0.43 | 0.22 |
| make a dealing | 43.2 (40.4–54.0) | 17.2 (14.8–18.1) | 2.5 | 59.8, 22.5 | 11.2 |
| verify a dealing | 5.62 (5.38–6.76) | 2.28 (1.94–2.80) | 2.5 | 6.58, 2.96 | 1.56 |
| make a whole share | 27.7 (24.3–31.0) | 9.76 (8.62–10.9) | 2.8 | 41.3, 13.9 | 6.15 |
| make a ballot | 4.72 (3.94–5.58) | 1.95 (1.61–2.03) | 2.4 | 7.07, 2.84 | 1.20 |

Verifying a ballot went from 36 Lattigo NTTs to 19, or from 47 to 29 without the SHA instructions. Its target is 32.

| Kernel, µs | Before | After |
|---|---|---|
| NTT of 2,048, forward; inverse | 17.5; 17.4 | 4.6; 4.0 |
| 2,048 products, reduced | 3.8 | 0.69 |
| 2,048 products, summed down columns | 2.2 | 0.47 |
| unpack 2,048 elements | 2.0 | 0.37, or 1.3 in plain Go |
| pack them, in plain Go | 2.4 | 0.74 |
| 16 hashes of a share's column; of a nonce | 10.1; 1.44 | 5.1; 0.34 |
| the same, without the SHA instructions | 27.6; 2.7 | 11.7; 0.84 |

### Choices

- **No table of quotients.** Shoup's method keeps w/Q beside each twiddle factor. But Q is so near 2^51 that the float nearest
  to 1/Q is right to 68 bits, and the quotient taken from the product itself is as good. One macro serves every product.
- **Two layers to a pass.** A float holds only 4Q, and a product's operand only 2Q, so values cannot grow freely as they do with
  IFMA. Reducing two values of four in each pass is enough forward, and three backward.
- **Sums of products are split, not reduced.** Adding 2^103 cuts a product into two integers, which are summed as integers.
- **Two messages at a time through the SHA instructions** doubles their speed, since one alone waits on its own result. The
  sixteen-lane kernel never needed IFMA, so Cascade Lake had it already. It now takes over from nine messages, not five.
- `x/sys/cpu` does not report the SHA instructions. We ask `klauspost/cpuid`, which the erasure code links anyway, and read
  `cpu.sha=off` ourselves. `x/sys/cpu` prints a harmless warning about that setting.

### What lost

Each was a few lines, timed on a forward NTT of 512 (second best of 25 runs, against 869 ns), and not kept. Interleaving two
butterflies by hand: 875. Eight registers to a pass: 885. Whole-register stores at the leaves: 883. A separate last pass to
make elements: 824, which is about 2% of finishing a share. I had expected the long chains of dependent instructions to matter more.

### How it was checked

- The tests hold every set that the machine can run to the portable one, against unmapped pages at both ends, on products at
  the points where rounding turns, and under fuzzing. The pinned proofs pass with each.
- I planted eight bugs, and the tests caught all. Two were missing reductions that **no whole transform showed**. They are caught
  by a test that gives one pass values at the proven bounds.
- This machine would forgive a stray AVX-512 instruction, so the kernels' tests also ran under QEMU as a Haswell and as a Nehalem.
- The lab's `smoke` and `disks` passed with each node drawing one of four settings of `GODEBUG` whenever it started.

### Not tried

Inner products are a fifth of finishing or verifying a share, and a third of their instructions turn integers into floats.
Converting the reused rows once might save 5% overall. Cascade Lake could run these kernels eight lanes wide.
