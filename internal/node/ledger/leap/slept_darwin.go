package leap

import "golang.org/x/sys/unix"

const wholeClock, awakeClock = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW
