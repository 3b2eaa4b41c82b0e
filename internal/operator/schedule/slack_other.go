//go:build !linux

package schedule

func loosenTimers() {}
