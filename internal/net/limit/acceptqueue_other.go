//go:build !linux

package limit

import "net"

// acceptQueueOf returns nil for a listener that does not show its queue, as no socket here does.
func acceptQueueOf(l net.Listener) acceptQueue {
	queue, _ := l.(acceptQueue)
	return queue
}
