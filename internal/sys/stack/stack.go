// Package stack spares a short-lived goroutine the copying of its stack.
package stack

// Grow gives a new goroutine the 16 KiB that a request comes to need. Left to grow
// deep in a call, the stack has dozens of frames to adjust, which took 8% of a busy gateway.
func Grow() { touch(0) }

//go:noinline
func touch(at int) byte {
	var frame [10 << 10]byte
	return frame[at]
}
