package hugepages

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

func advise(size int) bool {
	return isOnRequest() && unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) == nil
}

// isOnRequest is false if the machine's owner has chosen to give huge pages always, or never.
// It is false too where pages are larger than 4 KiB, and huge ones are too large to be worth it.
func isOnRequest() bool {
	policy, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && bytes.Contains(policy, []byte("[madvise]")) && os.Getpagesize() == 4<<10
}
