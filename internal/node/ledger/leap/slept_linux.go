package leap

import "golang.org/x/sys/unix"

const wholeClock, awakeClock = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
