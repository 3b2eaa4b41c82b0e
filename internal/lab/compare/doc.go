// Package compare plays one poll with Quorumglass's cryptography and with
// stock Lattigo, and times ballots beside ElGamal's.
// It has only tests and benchmarks: run.sh runs them beside
// Belenios, and docs/comparison.md reads the result.
package compare
