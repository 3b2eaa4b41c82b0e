package devnet

import (
	"os/exec"
	"syscall"

	"github.com/quorumglass/quorumglass/internal/sys/host"
)

// No node is ever started here, so there is none to signal or to reap.
const noHang, resume = 1, syscall.Signal(0)

func childAttributes() *syscall.SysProcAttr { return nil }
func startOn(*exec.Cmd, []int) error        { return host.ErrNoNodes }
func kill(int, syscall.Signal)              {}
func (n *Node) reap(int)                    {}

func renice(int, int) {}
