//go:build !amd64 || purego

package field

func accelerate(*kernelSet) {}
