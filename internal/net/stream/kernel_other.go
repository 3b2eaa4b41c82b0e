//go:build !linux

package stream

// These need Linux.

func (w *socket) delivered() bool { return false }

func (w *socket) probeOften(bool) bool { return false }
