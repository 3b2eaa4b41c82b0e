package leap

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// unknownError is the kernel's bound on the error of a clock that nobody keeps, in microseconds.
// Every time service lowers it, though not all clear the kernel's flag.
const unknownError = 16_000_000

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
})

// ThisMachine asks the kernel.
func ThisMachine() Machine {
	var up unix.Timespec
	if unix.ClockGettime(wholeClock, &up) != nil {
		return Machine{}
	}
	var clock unix.Timex
	_, err := unix.Adjtimex(&clock)
	return Machine{Boot: bootID(), Up: time.Duration(up.Nano()), Synchronised: err == nil && clock.Maxerror < unknownError}
}
