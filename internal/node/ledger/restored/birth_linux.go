package restored

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth tells a file from its copies. Inode numbers are used again, so they serve only where no time is kept.
func birth(path string) string {
	var full unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &full); err == nil && full.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("%d.%09d", full.Btime.Sec, full.Btime.Nsec)
	}
	var plain unix.Stat_t
	if unix.Stat(path, &plain) != nil {
		return unborn
	}
	return fmt.Sprint(plain.Ino)
}
