package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// unacknowledged reports whether an open connection has data that the other machine has
// not acknowledged, and how often in a row the kernel has sent that again for want of an answer.
func unacknowledged(conn *net.TCPConn) (pending bool, resends int) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false, 0
	}
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && (info.Unacked > 0 || info.Notsent_bytes > 0) {
			pending, resends = true, int(info.Retransmits)
		}
	})
	return pending, resends
}
