//go:build !linux || race

package transport

import "net"

func readQuietly(conn *net.TCPConn, p []byte) (int, error) { return conn.Read(p) }

func writeQuietly(conn *net.TCPConn, p []byte) (int, error) { return conn.Write(p) }
