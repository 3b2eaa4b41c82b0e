//go:build !amd64 || purego

package field

// The build tag purego leaves all assembly out, and gains no speed. It is off because a ballot took 1.9 times as
// long to verify without the vector kernels (journal/vector-instructions.md). Turn it on to rule the assembly out
// when looking for a fault.
func vectorKernels() []kernelSet { return nil }
