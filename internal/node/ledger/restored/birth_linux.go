package restored

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// originOf goes by inode numbers only where no time of birth is kept, since they are used again.
func originOf(path string) origin {
	var plain unix.Stat_t
	if err := unix.Stat(path, &plain); err != nil {
		return unseen(err)
	}
	o := origin{fmt.Sprint(plain.Ino), time.Unix(plain.Mtim.Unix()), time.Unix(plain.Ctim.Unix()), false}
	var full unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &full); err == nil && full.Mask&unix.STATX_BTIME != 0 {
		o.birth, o.unique = fmt.Sprintf("%d.%09d", full.Btime.Sec, full.Btime.Nsec), true
	}
	return o
}
