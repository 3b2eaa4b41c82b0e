//go:build !linux

package transport

import "net"

func stateOf(*net.TCPConn) sendState { return sendState{} }
