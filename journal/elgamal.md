# What lattice ballots buy

Version 1 claimed to verify "30 to 65 times quicker" than ElGamal. That was against Belenios 2.0 in a 2,048-bit group: the easiest opponent to install,
and not the one that a designer would choose today. A prototype on ristretto255 showed the lead gone at 16 options, in 1.5 KB, and tenfold at 256.

The benchmark that stays is a second construction, so it also checks the first. The prototype proved every option's bit, with a scalar for each. This one proves the
bits of the option's *number*, so the proof is logarithmic, though it suits only pick-one. Measured here, on a shared machine with the 53 KB ballot: 1,328 bytes and
0.26 ms against our 0.22 at 16 options; 1.7 ms against 0.23 at 256, so eightfold. It times only ballots: the key and the decryption, most of the prototype's lines, do not bear on the claim.

**The quantum estimate** is core-SVP, computed in a test of 30 lines, with Kyber-512's published block size of 406 as its check. The lattice estimator is
fuller, but needs Sage, so no reader would rerun it. The result is block size 346, or 91 bits. It is easy to read "129 classical bits" and assume that we equal Kyber-512.
Counted the same way we are 16 bits below it, and the docs say so.
