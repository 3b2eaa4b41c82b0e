package devnet

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the nodes, which are stopped in
// order, and has the kernel end them if their parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
