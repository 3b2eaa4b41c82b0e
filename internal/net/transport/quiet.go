package transport

import "net"

// A quietConn reads and writes without waking the runtime's monitor thread, where it can. Until that
// thread wakes, at the process's next timer or its next other system call, no goroutine is preempted.
type quietConn struct{ *net.TCPConn }

func (c quietConn) Read(p []byte) (int, error) { return readQuietly(c.TCPConn, p) }

func (c quietConn) Write(p []byte) (int, error) { return writeQuietly(c.TCPConn, p) }
