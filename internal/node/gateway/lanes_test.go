package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

func TestALaneGoesSoonAfterItsPollsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := newLanes(&gateway{ctx: t.Context(), ledger: new(ledgerclient.Client)})
		go ls.sweep()
		const open, closing, longClosed = 1, 2, 3
		for id, closesIn := range map[uint64]time.Duration{open: time.Hour, closing: time.Minute, longClosed: -time.Hour} {
			ls.recent.ensure(id, func() *lane { return &lane{closes: time.Now().Add(closesIn), loaded: time.Now()} })
		}
		began := time.Now()
		for _, step := range []struct {
			after time.Duration
			id    uint64
			held  bool
		}{
			{closedLaneLife / 2, longClosed, true},
			{time.Minute, longClosed, false},
			{time.Minute + closedLaneLife/2, closing, true},
			{2 * time.Minute, closing, false},
			{2 * time.Minute, open, true},
		} {
			time.Sleep(step.after - time.Since(began))
			if _, held := ls.recent.get(step.id); held != step.held {
				t.Errorf("after %v, lane %d is held: %v", step.after, step.id, held)
			}
		}
	})
}
