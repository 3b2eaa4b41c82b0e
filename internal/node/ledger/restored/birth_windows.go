package restored

import (
	"fmt"
	"os"
	"syscall"
)

// birth tells a file from its copies.
func birth(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return unborn
	}
	return fmt.Sprint(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds())
}
