//go:build !race

package transport

// Go tells its scheduler of every read and write, in case that blocks, and so wakes its monitor thread. A socket's calls
// never block, and that thread's waking and dozing was a sixth of what a lightly loaded node did (journal/cheaper-keys.md).
// The race detector needs the usual calls, by which it knows that a write comes before its read.

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// readQuietly is conn.Read.
func readQuietly(conn *net.TCPConn, p []byte) (n int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil || len(p) == 0 {
		return conn.Read(p)
	}
	var errno syscall.Errno
	err = raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, failure(conn, "read", err, errno)
}

// writeQuietly is conn.Write.
func writeQuietly(conn *net.TCPConn, p []byte) (n int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil || len(p) == 0 {
		return conn.Write(p)
	}
	var errno syscall.Errno
	err = raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && n < len(p); {
			var sent int
			sent, errno = transfer(syscall.SYS_WRITE, fd, p[n:])
			n += sent
		}
		return errno != syscall.EAGAIN
	})
	return n, failure(conn, "write", err, errno)
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// failure words an error as package net would, given that of the wait and that of the last call.
func failure(conn *net.TCPConn, op string, waiting error, errno syscall.Errno) error {
	if wrapped, ok := waiting.(*net.OpError); ok {
		wrapped.Op = op
	}
	if waiting != nil || errno == 0 {
		return waiting
	}
	return &net.OpError{Op: op, Net: "tcp", Source: conn.LocalAddr(), Addr: conn.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
