package devnet

import (
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// childAttributes keeps a terminal's Ctrl-C from the nodes, which are stopped in
// order, and has the kernel end them if their parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// startOn starts a process on some cores, or on ours if none is given. A process
// inherits its cores from the thread that starts it, so it never runs anywhere else.
func startOn(cmd *exec.Cmd, cores []int) error {
	if len(cores) == 0 {
		return cmd.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var ours, theirs unix.CPUSet
	for _, core := range cores {
		theirs.Set(core)
	}
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &theirs); err != nil {
		return err
	}
	defer unix.SchedSetaffinity(0, &ours)
	return cmd.Start()
}
