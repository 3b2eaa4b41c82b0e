package leap

import "time"

// slept is zero, since here the monotonic clock runs on while the machine is suspended.
func slept() time.Duration { return 0 }
