//go:build !linux

package devnet

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the nodes, which are stopped in order.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
