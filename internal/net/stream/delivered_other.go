//go:build !linux

package stream

// delivered is known only on Linux.
func (w *socket) delivered() bool { return false }
