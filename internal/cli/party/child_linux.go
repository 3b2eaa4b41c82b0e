package party

import "syscall"

// diesWithParent also keeps a terminal's interrupt from the node, which would take a second signal as an order to die at once.
func diesWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
