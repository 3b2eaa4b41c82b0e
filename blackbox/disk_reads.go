//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A readFault says what becomes of the next read of a node's own files. The files themselves stay sound.
type readFault func() (fails, flips bool)

// badReads puts a node's reads under a new fault, and perhaps restarts it, since that is when it reads most. It may stop for that, and is restarted.
func badReads(restart bool, newFault func() readFault) func(*strike, *node) func() {
	return func(s *strike, n *node) func() {
		end, fault := s.doubt(n), newFault()
		n.mayExit.Store(true)
		if restart {
			n.kill(syscall.SIGKILL)
		}
		n.disk.readFault.Store(&fault)
		n.start()
		return func() { n.disk.readFault.Store(nil); end(); nap(1500); n.mayExit.Store(false) }
	}
}

func everyReadFails() readFault { return func() (bool, bool) { return true, false } }

func someReadsFlip() readFault { return func() (bool, bool) { return false, rand.IntN(8) == 0 } }

func oneReadFails() readFault {
	var left atomic.Int32
	left.Store(1 + rand.Int32N(30))
	return func() (bool, bool) { return left.Add(-1) == 0, false }
}

func (d *disk) ruleOnRead(call *stoppedCall) ruling {
	r := ruling{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	fault := d.readFault.Load()
	if fault == nil {
		return r
	}
	path, _ := os.Readlink(call.file())
	if !strings.HasPrefix(path, d.node.path("data")) && !strings.HasPrefix(path, d.node.path("keys")) {
		return r
	}
	switch fails, flips := (*fault)(); {
	case fails:
		d.node.count("reads that failed")
		return ruling{id: call.id, errno: -int32(unix.EIO)}
	case flips:
		if size := misread(call); size > 0 {
			d.node.count("reads with a flipped bit")
			return ruling{id: call.id, value: int64(size)}
		}
	}
	return r
}

var processOfThread = regexp.MustCompile(`Tgid:\s+(\d+)`)

// misread makes a read in the caller's place, and gives it the bytes with one bit flipped. It returns 0 if it read none.
func misread(call *stoppedCall) (size int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", call.thread))
	found := processOfThread.FindSubmatch(status)
	if found == nil {
		return 0
	}
	pid := must(strconv.Atoi(string(found[1])))
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(process)
	file, err := unix.PidfdGetfd(process, int(call.descriptor), 0) // which shares the caller's offset
	if err != nil {
		return 0
	}
	defer unix.Close(file)
	data := make([]byte, call.size)
	if call.number == unix.SYS_PREAD64 {
		size, _ = unix.Pread(file, data, int64(call.offset))
	} else {
		size, _ = unix.Read(file, data)
	}
	if size <= 0 {
		return 0
	}
	data[rand.IntN(size)] ^= 1 << rand.IntN(8)
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(size)
	unix.ProcessVMWritev(pid, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(call.buffer), Len: size}}, 0) // it fails if the caller has died
	return size
}
