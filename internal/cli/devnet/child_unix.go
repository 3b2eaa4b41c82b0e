//go:build unix

package devnet

import (
	"fmt"
	"syscall"
	"time"
)

const noHang, resume = syscall.WNOHANG, syscall.SIGCONT

func kill(pid int, signal syscall.Signal) { syscall.Kill(pid, signal) }

// reap needs n.mu held.
func (n *Node) reap(options int) {
	for n.pid != 0 {
		var status syscall.WaitStatus
		var usage syscall.Rusage
		pid, err := syscall.Wait4(n.pid, &status, options, &usage)
		if err == syscall.EINTR {
			continue
		}
		if pid == 0 {
			return
		}
		n.pid = 0
		n.pastCPU += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		if !n.stopping {
			n.crash = fmt.Errorf("%s ended by itself (wait status %#x); its log ends:\n%s", n.Name, int(status), n.logTail())
		}
	}
}

// renice goes by a node's process group, which has all of its threads. It fails only if the node has ended, or is nicer already.
func renice(pid, niceness int) { syscall.Setpriority(syscall.PRIO_PGRP, pid, niceness) }
