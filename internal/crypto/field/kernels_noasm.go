//go:build !amd64 || purego

package field

func vectorKernels() []kernelSet { return nil }
