//go:build !unix

package limit

import "net"

func readNow(net.Conn, []byte) int { return 0 }
