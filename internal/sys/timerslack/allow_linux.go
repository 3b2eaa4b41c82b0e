package timerslack

import (
	"syscall"
	"time"
)

func allow(slack time.Duration) {
	syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
