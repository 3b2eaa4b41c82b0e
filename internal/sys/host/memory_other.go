//go:build !linux

package host

// Memory is unknown.
func Memory() uint64 { return 0 }
