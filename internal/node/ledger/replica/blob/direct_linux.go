package blob

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// preferDirect turns on direct I/O if the file system says that block suits it.
// Otherwise the file stays as it is, which is only slower.
func preferDirect(file vfs.File) {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return
	}
	var info unix.Statx_t
	if unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &info) != nil {
		return
	}
	if info.Dio_offset_align == 0 || max(info.Dio_offset_align, info.Dio_mem_align) > block {
		return
	}
	if flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0); err == nil {
		unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT)
	}
}
