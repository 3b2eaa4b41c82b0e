//go:build unix && !linux

package devnet

import (
	"errors"
	"os/exec"
	"syscall"
)

// childAttributes keeps a terminal's Ctrl-C from the nodes, which are stopped in order.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func startOn(cmd *exec.Cmd, cores []int) error {
	if len(cores) > 0 {
		return errors.New("only Linux can hold nodes to some cores")
	}
	return cmd.Start()
}
