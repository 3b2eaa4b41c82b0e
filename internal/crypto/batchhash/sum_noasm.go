//go:build !amd64 || purego

package batchhash

// The build tag purego leaves the assembly out, and gains no speed. It is off because it makes SHA-256 up to seven
// times slower (journal/vector-instructions.md). Turn it on to rule the assembly out when looking for a fault.
func (*Batch) sumTogether([]Digest) bool { return false }

// Columns needs the assembly.
type Columns struct{}

// NewColumns returns nil.
func NewColumns(prefixSize, rows int) *Columns { return nil }

func (*Columns) SetPrefix(int, byte, []byte)       {}
func (*Columns) Sum(*[Lanes]Digest, []uint64, int) {}
func (*Columns) Wipe()                             {}
