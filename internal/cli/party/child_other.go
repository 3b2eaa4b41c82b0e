//go:build !linux

package party

import "syscall"

func diesWithParent() *syscall.SysProcAttr { return nil }
