package restored

import (
	"fmt"
	"os"
	"syscall"
)

func originOf(path string) origin {
	info, err := os.Stat(path)
	if err != nil {
		return unseen(err)
	}
	born := info.Sys().(*syscall.Win32FileAttributeData).CreationTime
	return origin{fmt.Sprint(born.Nanoseconds()), info.ModTime(), info.ModTime(), false}
}
