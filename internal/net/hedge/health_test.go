package hedge

import (
	"context"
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
