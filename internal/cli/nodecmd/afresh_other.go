//go:build !linux

package nodecmd

import (
	"os"
	"syscall"
)

// startAfresh runs the command again in place of this process, and returns only if it cannot.
func startAfresh() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
