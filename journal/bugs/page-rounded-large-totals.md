# The page rounded totals beyond 2^53

**Showed.** With very large weights, a scale's total of 287104476244868865 was shown as 287104476244868860.

**Cause.** The module turned totals into JavaScript's numbers. A count fits one, but a total that is worked out from several may not.

**Fix.** The totals of scales, rankings and quadratic votes are worked out in integers. One that a number cannot hold is given as its digits, as the API gives 64-bit numbers. The pages compare totals as integers.

**Cost.** A program that uses the module may meet a string there, with such weights only.

**Test.** `go test ./web/moduletest -run TestThePageRoundsATotalBeyond2To53`.
