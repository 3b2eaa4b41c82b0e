package schedule

import (
	"syscall"
	"time"
)

// loosenTimers lets the kernel wake this process's sleeping threads a little late.
// While any goroutine runs, the runtime's monitor thread naps for 20 µs at a
// time, and across thousands of operators those wakings add up to whole cores.
// It fails, harmlessly, in a build with cgo.
func loosenTimers() {
	const slack = 2 * time.Millisecond
	syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
