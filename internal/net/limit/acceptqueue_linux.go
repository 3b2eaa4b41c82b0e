package limit

import (
	"net"

	"golang.org/x/sys/unix"
)

// acceptQueueOf returns nil for a listener that does not show its queue.
func acceptQueueOf(l net.Listener) acceptQueue {
	if tcp, ok := l.(*net.TCPListener); ok {
		return kernelQueue{tcp}
	}
	queue, _ := l.(acceptQueue)
	return queue
}

type kernelQueue struct{ *net.TCPListener }

// Unaccepted finds nothing in the queue of a listener that is closed.
func (q kernelQueue) Unaccepted() (count int, full bool) {
	raw, err := q.SyscallConn()
	if err != nil {
		return 0, false
	}
	raw.Control(func(fd uintptr) {
		// For a listener, Linux puts the queue's length and its limit in these two fields.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count, full = int(info.Unacked), info.Unacked > info.Sacked
		}
	})
	return count, full
}
