package limit

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// longestTick is the most by which the kernel's clock may make bytes seem older than they are.
const longestTick = 10 * time.Millisecond

// lastCame returns a time by which all that has been taken from a socket had come.
func lastCame(conn net.Conn) time.Time {
	quiet := time.Duration(infoOf(conn).Last_data_recv) * time.Millisecond
	return time.Now().Add(-max(0, quiet-longestTick))
}

// hasHungUp reports whether the other end has closed a connection, even if bytes from it are still unread.
func hasHungUp(conn net.Conn) bool {
	state := infoOf(conn).State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

// RoundTrip returns the kernel's measure of a connection's, which no wait for a processor lengthens. It is zero if the kernel does not say.
func RoundTrip(conn net.Conn) time.Duration {
	return time.Duration(infoOf(conn).Rtt) * time.Microsecond
}

// infoOf returns the zero value if the kernel does not say.
func infoOf(conn net.Conn) (info unix.TCPInfo) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				if told, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					info = *told
				}
			})
		}
	}
	return info
}
