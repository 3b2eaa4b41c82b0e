package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// stateOf returns the zero state for a connection that is closed.
func stateOf(conn *net.TCPConn) (state sendState) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return state
	}
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			state = sendState{info.Unacked > 0 || info.Notsent_bytes > 0, int(info.Retransmits), info.Bytes_acked}
		}
	})
	return state
}
