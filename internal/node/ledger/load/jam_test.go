package load

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A sealing is polls of threshold 6 that are sealed together, 5 s after their close.
type sealing struct {
	polls, window int
	// shares and swamped say what happens in each second.
	shares  func(second int) int
	swamped func(second int) bool
}

// longestJam plays the rush for 30 s, and returns a number of seconds. The polls get their shares one after another.
// Their close has been moved by movedMs.
func (r sealing) longestJam(movedMs int64) (longest int) {
	var jam Jam
	sealed, given := time.Unix(1000, 0), 0
	for second := -10; second < 30; second++ {
		given += r.shares(second)
		var open []*api.Job
		for id := given / 6; id < r.polls && second >= 0; id++ {
			spec := &api.JobSpec{Threshold: 6, ClosesMs: sealed.UnixMilli() - 5000}
			job := &api.Job{Stage: api.Stage_STAGE_DECRYPTING, Requested: &api.Requested{Spec: spec}, Shares: make([]*api.Share, max(0, given-6*id))}
			job.Id, job.DeadlineMs = uint64(id), sealed.UnixMilli()+1000*int64(r.window+id/10)
			if movedMs != 0 {
				job.Moves, spec.ClosesMs = []*api.Moved{{ClosesMs: spec.ClosesMs}}, spec.ClosesMs-movedMs
			}
			if now := sealed.UnixMilli() + 1000*int64(second); now < job.DeadlineMs {
				open = append(open, job)
			}
		}
		since, until := jam.Look(sealed.Add(time.Duration(second)*time.Second), r.swamped(second), open)
		longest = max(longest, int(until.Sub(since).Seconds()))
	}
	return longest
}

func TestOnlyARushThatDrainsSlowlyIsAJam(t *testing.T) {
	always := func(int) bool { return true }
	between := func(from, until, shares int) func(int) int {
		return func(second int) int {
			if second < from || second >= until {
				return 0
			}
			return shares
		}
	}
	for _, test := range []struct {
		name string
		rush sealing
		want int
	}{
		{"shares come slowly", sealing{300, 60, between(0, 30, 20), always}, 29},
		{"the first are late", sealing{300, 60, between(6, 30, 20), always}, 29},
		{"they come quickly", sealing{300, 60, between(0, 30, 400), always}, 3},
		{"the ledger keeps up", sealing{300, 60, between(0, 30, 20), func(int) bool { return false }}, 0},
		{"members wait their turn, and it recovers", sealing{300, 60, between(0, 30, 20), func(second int) bool { return second < 4 }}, 29},
		{"it was swamped between the close and the seal", sealing{300, 60, between(0, 30, 20), func(second int) bool { return second == -2 }}, 29},
		{"it was swamped before the close", sealing{300, 60, between(0, 30, 20), func(second int) bool { return second < -5 }}, 0},
		{"a flood, beside a few polls", sealing{30, 60, between(0, 30, 3), always}, 0},
		{"every committee is dead", sealing{300, 60, between(0, 0, 0), always}, 0},
		{"they are dead, and fail one after another", sealing{300, 5, between(0, 0, 0), always}, 0},
		{"half of the members are dead", sealing{300, 60, between(0, 3, 300), always}, 2},
		{"a share comes now and then", sealing{300, 60, between(0, 30, 1), always}, 0},
	} {
		for _, movedMs := range []int64{0, -60_000, 60_000} {
			if got := test.rush.longestJam(movedMs); got != test.want {
				t.Errorf("%s, moved by %d ms: a jam of %d s, not %d", test.name, movedMs, got, test.want)
			}
		}
	}
}
