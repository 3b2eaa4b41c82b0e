package voters

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLater keeps bind from searching for a port that no destination has. With thousands of connections
// from one address, that search took a quarter of the lab's time.
func choosePortLater(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}
