package stream

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// delivered reports whether the other machine is known to have acknowledged all that
// was sent. Its kernel does that however busy the process is.
func (w *socket) delivered() (all bool) {
	conn, ok := w.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	raw.Control(func(fd uintptr) {
		unacknowledged, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		all = err == nil && unacknowledged == 0
	})
	return all
}
