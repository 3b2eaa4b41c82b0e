# Building the threshold scheme on the proof engine

The scheme and its constants came from the earlier prototype and were not ours to change. What was open was how to lay it out
so that the nodes could use it cheaply, and how to know that it was right. Figures are measured here, on one core of a machine that was
shared, unless they are marked as the prototype's.

## What a node holds for a share

At the close of the `rush` workload, a replica may have 3,000 shares to expect. The obvious way to "prepare" a verifier is to unpack
the operator key and the slice and keep their NTTs. By arithmetic that is 98 KB unpacked and 16 KB for the one NTT that is needed,
or 340 MB for 3,000, to save two unpackings and one NTT out of a verification of 121 NTTs. We did not build it. A `ShareVerifier`
keeps the packed bytes by reference and the chain's state after absorbing the slice: 88 bytes measured.

The prover is the other way about. Its witness does not depend on the total, so `PrepareShare` commits early and keeps 1.3 MB. That
leaves 13 ms of 32 for after the close in portable code (the prototype had 12 of 34), and 2.5 ms of 8.8 with AVX-512. A commitment
opened twice leaks, so `Finish` is guarded by an atomic flag and wipes the prover. That guards one prover only. A member can make a second
one, so the rule of one total for each key is the operator's and the ledger's to keep.

## Secrets as seeds

An operator's secret is 12,288 trits, and a ballot's randomness is 4,224 or more. Both are expanded from 32 bytes, which makes the key file
trivial and gives a challenged ballot an opening of 48 bytes. The expansion uses ChaCha8, and not the chain's AES-CTR, because
Go's AES uses lookup tables in WebAssembly. The price is that the sampler's output is now a stored format. The vectors pin it.

## Hashing a ballot once

Ed25519 over 53 KB would run SHA-512 over all of it, for every verifier, on top of the SHA-256 for its digest. So the voter signs the
chain's state after the body, and the digest is the same chain after one more field, the signature. A digest that stopped short of the signature
would be simpler, but a stored ballot with a damaged signature would then match its receipt and fail the audit, and look like fraud.

Even so, portable code verifies a ballot in 36 NTTs against a target of 32. The proof is 27. The prototype's 0.51 ms was with "signatures
aside", and we had taken the target as leaving room for them. With AVX-512 it is 18, and about half of that is outside the proof, so batch
verification of the Ed25519 signatures is the next thing to try.

## Two members with one operator key

`NewJob` refuses one identity in two seats, since that would let one signature count twice. It allows one operator *key* in two seats.
Keys are public and carry no proof, so anyone can register a copy of another's; refusing it would let that operator sink every job it
shares with its victim. The copier gains nothing, as it cannot open its own slice.

## Knowing that the statements are right

The prover and the verifier share one transpose, so an equation that is missing from it passes every honest test. Three things guard against that.

- `reference_test.go` writes each A forward with schoolbook arithmetic and its own unpacking, and checks ⟨Aᵀr, w⟩ = ⟨r, A·w⟩ at random full-size w.
- "The cheat was refused" is weak, because a clumsy cheat breaks several equations and is refused for the wrong one. Each cheat is
  first run through the reference, which must find exactly the named flaw, and most tables have an honest control on the same path.
- We planted twelve bugs by hand: a sharing of too low a degree, a parity equation dropped, fields left out of the chain, secrets left at
  zero, and the rounding moved by 2,000 in 10^10. All were caught. But four of them (a vote's e1 or e0, an operator's f, or the
  slices' randomness left at zero) were caught only by the recorded vectors or by accident, and `-update` would have blessed three. Those
  bugs leave every tally right and every proof valid, and destroy privacy. `TestSecretsHaveTheirSpread` now looks at each secret directly.

## Smaller things that went wrong

- The first bound on a proof's length took the most siblings that each level of the Merkle tree could need, and put a ballot at up to
  56,615 bytes, over the 55 KB limit, though real ones are about 53,400. The levels cannot all be worst at once. Counting nodes over the whole
  tree gives a bound under 55,000.
- Fuzzing ran at zero inputs a second after its first moments. Pooled memory makes coverage vary between calls, we think, and the fuzzer
  sat minimizing such inputs. With `-fuzzminimizetime 10x`, the four verifiers each took 115,000 to 180,000 inputs in 30 s, with no finding.
- The benchmarks' unit was at first the median NTT. On a busy machine that doubled to 34 µs in some runs and made the code look quicker
  than it is. It is now the fastest of 200 rounds, which is steadier though not immune (one run in 54 still gave 32 µs).
- Belenios at first seemed to take 172 ms to make a ballot. Three quarters of that was its checking the trustees again; the comparison uses a
  one-trustee poll for that row, at 41 to 51 ms.
