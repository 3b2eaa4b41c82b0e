# One wrong bit in `log-head` kept an operator from starting

**Showed.** By flipping each bit of the file. Three of them turn `v1` into `v3`, `v5` or `v9`, and the operator then exited at every start, saying that the file was of a later version.

**Cause.** The checksum does not cover the version, which was read first.

**Fix.** A file of this version's exact length is ours, and if it is not sound it is learned again, as after any other damage. A later version must take another length.

**Cost.** None.

**Test.** `go test ./internal/node/operator -run TestAFlippedBitInTheHeadFileStopsTheOperator`.
