//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// Go reads the time without a system call, so a process cannot be given a wrong clock from outside. These faults need the binary that
// run.sh builds with skew.go.txt in package time. That one adds to its wall clock the seconds in the first 8 bytes of the file
// that BLACKBOX_CLOCK names, and sets the next byte to show that it does.

func (n *node) setClock(seconds int64) {
	f := must(os.OpenFile(n.path("clock"), os.O_RDWR, 0))
	defer f.Close()
	if must(io.ReadAll(f))[8] == 0 {
		panic("this binary's clock cannot be set: see run.sh")
	}
	must(f.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(seconds)), 0))
}

// skew steps a node's clock forwards or back, and perhaps restarts it so. A wrong clock excuses nothing, so it begins no span.
func skew(sign int64, restart bool) func(*strike, *node) func() {
	return func(s *strike, n *node) func() {
		var seconds int64
		s.record(func() {
			seconds = sign * pick[int64](s.rng, 5, 90, 700, 86400*40)
			s.Detail += fmt.Sprintf(" %s by %d s", n.name, seconds)
		})
		n.setClock(seconds)
		if restart {
			n.kill(syscall.SIGKILL)
			n.start()
		}
		return func() { n.setClock(0) }
	}
}

// setClock gives a command a clock that is wrong half of the time.
func (u *user) setClock(cmd *exec.Cmd) {
	u.skew = pick[int64](u.rng, 0, 1) * pick[int64](u.rng, -86400, -700, -200, 200, 700, 86400)
	file := filepath.Join(u.root, "clock-of-"+cmd.Args[1])
	must(0, os.WriteFile(file, append(binary.NativeEndian.AppendUint64(nil, uint64(u.skew)), 0), 0o600))
	cmd.Env = append(cmd.Env, "BLACKBOX_CLOCK="+file)
}
