# What version 2's proofs cost

```shell
go test -p 1 -run '^$' -bench . -cpu 1 ./internal/crypto/bfv ./internal/crypto/ballot
```

Version 2.0 (36f9b67), on one core of an AMD EPYC, `standard`, 6 of 10, k = 16; medians of five runs. An *NTT* is the time of one Lattigo NTT of degree 2048 in
the same run, about 15 µs. An x86 processor without AVX-512 IFMA uses AVX2, which `GODEBUG=cpu.avx512f=off` selects. Adding
`cpu.avx2=off` selects the portable arithmetic. All three columns hash with the processor's SHA instructions or better.

| | Target, NTTs | AVX-512, NTTs | ms | AVX2, NTTs | ms | Portable, NTTs | ms | Size |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| make a ballot | 330 | 205 | 3.1 | 240 | 3.6 | 390 | 5.9 | 34 KB |
| verify it, with both signatures | 32 | 15 | 0.23 | 17 | 0.26 | 43 | 0.64 | |
| make a dealing | 3,700 | 697 | 10 | 1,029 | 16 | 2,579 | 40 | 465 KB |
| verify it | 480 | 109 | 1.6 | 142 | 2.1 | 397 | 5.9 | |
| make a plain share | 2,100 | 434 | 6.4 | 623 | 9.5 | 1,430 | 21 | 98 KB |
| verify it | 160 | 28 | 0.40 | 39 | 0.58 | 99 | 1.4 | |
| make an anchor, and ready its share | | 518 | 7.7 | 747 | 11 | 1,763 | 25 | 129 KB |
| verify it | | 33 | 0.49 | 48 | 0.70 | 118 | 1.7 | |
| finish the anchored share, after the close | | 30 | 0.43 | 43 | 0.62 | 121 | 1.7 | 46 KB |
| verify it | | 11 | 0.16 | 16 | 0.23 | 40 | 0.56 | |

The ballot's rows were taken on a busy machine. With portable code, making and verifying a ballot both **miss their targets**. Larger questions cost a little more:
the largest, of 256 slots, have 41.6 KB and take 0.3 to 0.4 ms to verify with AVX-512. `-bench Kinds` has each.

[comparison.md](../docs/comparison.md) sets version 3's beside Belenios and stock Lattigo.

## Beside other systems

Version 2.0, by the commands in [comparison.md](../docs/comparison.md).

| Pick one of | 16: Quorumglass | 16: ElGamal | 256: Quorumglass | 256: ElGamal |
|---|--:|--:|--:|--:|
| a ballot, bytes | 33,526 | 1,328 | 41,715 | 9,392 |
| make it, ms | 3.2 | 1.2 | 3.5 | 11 |
| verify it alone, ms | 0.19 | 0.48 | 0.29 | 3.7 |
| verify it in a batch of 64, ms | 0.19 | 0.23 | 0.27 | 1.9 |

| | Quorumglass, portable | Quorumglass, AVX-512 | Lattigo | Belenios |
|---|--:|--:|--:|--:|
| make a ballot, ms | 6.09 | 2.69 | 0.396 | 37.7 |
| verify a ballot, ms | 0.588 | 0.207 | cannot | 15.9 |
| a ballot, bytes | 32,716 | 33,068 | 33,086 | 7,746 |
| make the key, all parties, ms | 287 | 78.5 | 7.54 | 1,199 |
| decrypt, all parties, ms | 164 | 45.3 | 0.785 | 12,922 |
| audit 100 ballots, ms | 68.6 | 38.4 | cannot | 1,766 |
