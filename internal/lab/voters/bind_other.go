//go:build !linux

package voters

import "syscall"

func choosePortLater(_, _ string, _ syscall.RawConn) error { return nil }
