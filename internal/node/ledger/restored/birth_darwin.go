package restored

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

func originOf(path string) origin {
	info, err := os.Stat(path)
	if err != nil {
		return unseen(err)
	}
	stat := info.Sys().(*syscall.Stat_t)
	return origin{fmt.Sprint(stat.Birthtimespec.Nano()), info.ModTime(), time.Unix(stat.Ctimespec.Unix()), stat.Birthtimespec.Sec > 0}
}
