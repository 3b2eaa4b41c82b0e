package casting

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// The poll closes at minute 10, and has five minutes of grace and 30 to decrypt.
func TestTheTimeLeftAllowsForAnOutageOnceTheSealHas(t *testing.T) {
	ms := func(minutes int) int64 { return (time.Duration(minutes) * time.Minute).Milliseconds() }
	record := &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{ClosesMs: ms(10), DecryptWindowMs: ms(30)}}}
	for _, c := range []struct{ from, until, now, want int }{
		{from: 0, until: 9, now: 12, want: 3},
		{from: 8, until: 12, now: 12, want: 3},
		{from: 8, until: 12, now: 16, want: 1},
		{from: 8, until: 20, now: 20, want: 5},
		{from: 12, until: 20, now: 21, want: 2},
		{from: 8, until: 33, now: 33, want: 2},
	} {
		var s shardState
		for minute := range c.now + 1 {
			s.mindOutage(c.from <= minute && minute <= c.until, ms(minute))
		}
		if got := s.timeLeft(record, ms(c.now)); got.Milliseconds() != ms(c.want) {
			t.Errorf("%+v: %v are left", c, got)
		}
	}
}
