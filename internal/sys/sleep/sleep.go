// Package sleep has the ways in which goroutines here rest and are roused.
package sleep

import (
	"context"
	"time"
)

// For waits for d, or until ctx ends, and returns ctx's error.
func For(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

var origin = time.Now()

// Every calls f, with how late it woke, at multiples of period since the process began, until ctx ends.
// So all of a process's periodic work shares its wakings, which cost more than most of that work.
func Every(ctx context.Context, period time.Duration, f func(late time.Duration)) {
	for {
		now := time.Now()
		wait := period - (now.Sub(origin)%period+period)%period // simulated time is before the origin
		if For(ctx, wait) != nil {
			return
		}
		f(time.Since(now) - wait)
	}
}

// Wake rouses whoever waits, or next waits, on a channel of capacity one. It never blocks.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
