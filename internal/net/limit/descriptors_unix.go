//go:build unix

package limit

import "syscall"

// maxDescriptors is the hard limit, to which Go raises the soft one when it starts.
func maxDescriptors() int {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // if it fails, the usual limit stands
	return int(min(limit.Cur, 1<<20))
}
