package transport

import (
	"testing"
	"time"
)

// Each connection sends for some time, and is then cut.
func TestACutConnectionIsKeptOnlyForASlowUpload(t *testing.T) {
	for name, c := range map[string]struct {
		lag          uint64 // of the acknowledgements, in looks
		sends, waits time.Duration
	}{
		"a busy one on a quick link": {1, time.Hour, 0},
		"a slow upload":              {5, 5 * time.Second, longestWait},
		"one that is always behind":  {5, time.Hour, longestWait},
	} {
		var u upload
		now, acknowledged := time.Unix(0, 0), uint64(0)
		for range c.sends/lookAfter + 1 {
			now, acknowledged = now.Add(lookAfter), acknowledged+1000
			u.note(now, acknowledged+1000*c.lag, acknowledged)
		}
		var waited time.Duration
		for u.note(now.Add(waited), u.written, acknowledged) {
			waited += lookAfter
		}
		if waited != c.waits {
			t.Errorf("%s was kept for %v, want %v", name, waited, c.waits)
		}
	}
}
