//go:build !amd64 || purego

package batchhash

// The build tag purego leaves the assembly out, and gains no speed. It is off because it makes SHA-256 up to seven
// times slower (journal/vector-instructions.md). Turn it on to rule the assembly out when looking for a fault.
func (*Batch) sumTogether([]Digest) bool { return false }
