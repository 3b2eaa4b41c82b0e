//go:build linux || darwin

package leap

import (
	"time"

	"golang.org/x/sys/unix"
)

// slept is how long the machine has been suspended since its boot, or zero if it does not tell.
func slept() time.Duration {
	var all, awake unix.Timespec
	if unix.ClockGettime(wholeClock, &all) != nil || unix.ClockGettime(awakeClock, &awake) != nil {
		return 0
	}
	return time.Duration(all.Nano() - awake.Nano())
}
