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
	var quiet time.Duration
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					quiet = time.Duration(info.Last_data_recv) * time.Millisecond
				}
			})
		}
	}
	return time.Now().Add(-max(0, quiet-longestTick))
}
