//go:build !unix

package limit

func maxDescriptors() int { return 1 << 20 }
