//go:build unix

package limit

import (
	"net"
	"syscall"
)

// readNow reads only what has come. An error, or the stream's end, is left for the next Read to find.
func readNow(conn net.Conn, buffer []byte) (n int) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(socket uintptr) { n, _ = syscall.Read(int(socket), buffer) })
		}
	}
	return max(n, 0)
}
