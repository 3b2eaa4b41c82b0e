package hedge

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A drowsy context holds up whoever begins to wait on it, as a busy scheduler may.
type drowsy struct{ context.Context }

func (d drowsy) Done() <-chan struct{} {
	time.Sleep(probeLife)
	return d.Context.Done()
}

func TestOnlyAnAnswerInTimePassesHoweverLateTheCallerLooks(t *testing.T) {
	for takes, want := range map[time.Duration]bool{probeTimeout / 2: true, 2 * probeTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			h := NewHealth(2, func(context.Context, int) error { time.Sleep(takes); return nil })
			if got := h.Passes(drowsy{t.Context()}, 0); got != want {
				t.Errorf("a peer that answers after %v passes: %v", takes, got)
			}
			if h.IsSuspect(0) {
				t.Errorf("a peer that answered after %v is still suspect", takes)
			}
		})
	}
}

func TestInARushALateAnswerBringsNoProbeForASecond(t *testing.T) {
	for _, test := range []struct {
		rush   bool
		takes  time.Duration
		probed bool
	}{{false, 900 * time.Millisecond, true}, {true, 900 * time.Millisecond, false}, {true, 1100 * time.Millisecond, true}} {
		synctest.Test(t, func(t *testing.T) {
			var probed atomic.Bool
			health := NewHealth(2, func(context.Context, int) error {
				probed.Store(true)
				return nil
			})
			health.Rush.Store(test.rush)
			err := Run(t.Context(), Call[int]{
				Peers: health.From(0), Health: health, Patience: time.Minute,
				Ask: func(context.Context, int) (int, error) {
					time.Sleep(test.takes)
					return 0, nil
				},
				Weigh: func(int, int, error) Verdict { return Done },
			})
			if err != nil || probed.Load() != test.probed {
				t.Errorf("%+v: probed is %v, with %v", test, probed.Load(), err)
			}
		})
	}
}
