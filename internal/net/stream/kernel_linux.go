package stream

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// delivered reports whether the other machine is known to have acknowledged all that
// was sent. Its kernel does that however busy the process is.
func (w *socket) delivered() bool {
	return w.control(func(fd int) bool {
		unacknowledged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return err == nil && unacknowledged == 0
	})
}

// probeOften has the kernel do the pinging, which wakes no process, or has it stop. It
// ends the connection if the other machine is silent. It reports whether that works.
func (w *socket) probeOften(often bool) bool {
	conn, ok := w.Conn.(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if !ok || w.proxied {
		return false
	}
	config, limit := net.KeepAliveConfig{Enable: true}, 0
	if often {
		config.Idle, config.Interval, limit = pingEvery, pingEvery, int(3*pingEvery.Milliseconds())
	}
	return conn.SetKeepAliveConfig(config) == nil &&
		w.control(func(fd int) bool {
			return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, limit) == nil
		})
}

func (w *socket) control(use func(fd int) bool) (ok bool) {
	conn, isReal := w.Conn.(syscall.Conn)
	if !isReal {
		return false
	}
	raw, err := conn.SyscallConn()
	if err == nil {
		raw.Control(func(fd uintptr) { ok = use(int(fd)) })
	}
	return ok
}
