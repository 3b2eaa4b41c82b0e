//go:build !linux

package transport

import "net"

func unacknowledged(*net.TCPConn) (pending bool, resends int) { return false, 0 }
