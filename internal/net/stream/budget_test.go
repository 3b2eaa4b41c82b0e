package stream

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/quorumglass/quorumglass/api"
)

func TestStreamsKeepToTheirSharedBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := func(ctx context.Context, _ *Call) error {
			<-ctx.Done()
			return ctx.Err()
		}
		hoarderLink, hoarder := newWorld(t).link(Open, Handlers{Certify: hang})
		otherLink, other := newWorld(t).link(Open, Handlers{Certify: echoJob})
		budget, batch := NewBudget(1<<20), [][]byte{make([]byte, 600<<10)}
		hoarderLink.SetBudget(budget)
		otherLink.SetBudget(budget)

		go hoarder.Certify(t.Context(), 1, batch)
		synctest.Wait()
		if _, err := other.Certify(t.Context(), 1, batch); api.ReasonOf(err) != api.Reason_REASON_OVERLOADED {
			t.Errorf("a call beyond the budget got %v", err)
		}
		hoarder.Close()
		synctest.Wait()
		for range 3 {
			if _, err := other.Certify(t.Context(), 1, batch); err != nil {
				t.Errorf("with room again, a call got %v", err)
			}
			synctest.Wait()
		}
	})
}
