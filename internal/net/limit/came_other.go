//go:build !linux

package limit

import (
	"net"
	"time"
)

// lastCame knows no better time than now by which a socket's bytes had come.
func lastCame(net.Conn) time.Time { return time.Now() }

// hasHungUp cannot tell without reading.
func hasHungUp(net.Conn) bool { return false }

// RoundTrip is zero, since this kernel does not say.
func RoundTrip(net.Conn) time.Duration { return 0 }
