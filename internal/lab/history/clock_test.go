package history

import (
	"io"
	"testing"
	"time"
)

func TestALogFollowsTheWallClock(t *testing.T) {
	// Round strips a monotonic reading, and == compares them.
	if start := NewLog(io.Discard, Run{Start: time.Now()}).Start; start != start.Round(0) {
		t.Errorf("the log counts from %v, by the monotonic clock", start)
	}
}
