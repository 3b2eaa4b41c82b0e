//go:build unix

// Package host has the few system calls that Windows lacks. Nodes are not run
// there, but they are the same binary as the console, which is.
package host

import (
	"os"
	"syscall"
	"time"
)

// CPUTime is what this process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// FreeBytes is the room on a folder's disk.
func FreeBytes(dir string) (uint64, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(dir, &stat)
	return uint64(stat.Bavail) * uint64(stat.Bsize), err
}

// TryLock fails if another process has locked the file. Closing it ends the lock.
func TryLock(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }
