package nodecmd

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeath is the signal, if any, that this process is to get when its parent ends.
// Only the first thread knows it, and that is the one that initialises packages.
var parentDeath = func() (signal int32) {
	unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// startAfresh runs the command again in place of this process, and returns only if it cannot.
func startAfresh() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeath), 0, 0, 0); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
