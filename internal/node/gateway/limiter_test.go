package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(2, "X-Forwarded-For")
		allowed := func(remote, forwarded string) (n int) {
			r := &http.Request{RemoteAddr: remote, Header: http.Header{"X-Forwarded-For": {forwarded}}}
			for range 100 {
				if l.allow(r) {
					n++
				}
			}
			return n
		}
		for _, step := range []struct {
			why, remote, forwarded string
			want                   int
		}{
			{"a new client has a burst", "192.0.2.1:1", "", 10},
			{"another port is the same client", "192.0.2.1:2", "", 0},
			{"another address is not", "192.0.2.2:1", "", 10},
			{"only the proxy's entry counts", "127.0.0.1:1", "198.51.100.7, 192.0.2.1", 0},
			{"an IPv6 client has a burst", "[2001:db8::1]:1", "", 10},
			{"and cannot get more from its own /64", "[2001:db8::2]:1", "", 0},
			{"loopback is free", "127.0.0.1:1", "", 100},
		} {
			if got := allowed(step.remote, step.forwarded); got != step.want {
				t.Errorf("%s: %d requests allowed, want %d", step.why, got, step.want)
			}
		}
		time.Sleep(time.Second)
		if got := allowed("192.0.2.1:1", ""); got != 2 {
			t.Errorf("%d requests allowed after a second, want 2", got)
		}
	})
}

func TestRecentIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	r := newRecent[int, int](10, time.Hour)
	for i := range 1000 {
		r.ensure(i, func() int { return i })
		if _, ok := r.get(0); !ok || len(r.young)+len(r.old) > 10 {
			t.Fatalf("after %d entries: has the one in use: %v, holds %d", i, ok, len(r.young)+len(r.old))
		}
	}
}
