package limit

import (
	"context"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorumglass/quorumglass/api"
)

// inTurn does work for a new request of a caller's, and then sends the outcome.
func inTurn(ctx context.Context, a *Allowance, caller string, work func(context.Context)) <-chan error {
	_, ctx = newTicket(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), a, Key([]byte(caller)))
	done := make(chan error, 1)
	go func() {
		_, err := InTurn(ctx, func() (any, error) {
			work(ctx)
			return nil, nil
		})
		done <- err
	}()
	synctest.Wait()
	return done
}

func TestCallersTakeTurnsInALane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Allowance{Memory: NewBudget(1<<20, 1<<20), Lane: NewLane(1)}
		var served []string
		release := make(chan struct{})
		inTurn(t.Context(), a, "greedy", func(context.Context) { <-release })
		impatient, giveUp := context.WithCancel(t.Context())
		inTurn(impatient, a, "gone", func(context.Context) { served = append(served, "gone") })
		for _, caller := range []string{"greedy", "greedy", "greedy", "honest"} {
			inTurn(t.Context(), a, caller, func(context.Context) { served = append(served, caller) })
		}
		giveUp()
		synctest.Wait()
		close(release)
		synctest.Wait()
		if !slices.Equal(served, []string{"greedy", "honest", "greedy", "greedy"}) || a.Lane.free != 1 {
			t.Errorf("it served %v, and has %d places", served, a.Lane.free)
		}
	})
}

func TestRequestsThatWaitAreRefusedOnceTheirCallerIsOverdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Allowance{Memory: NewBudget(1<<20, 1<<20), Rate: NewRate(1<<20, 1<<20), Lane: NewLane(1)}
		release := make(chan struct{})
		inTurn(t.Context(), a, "greedy", func(ctx context.Context) {
			<-release
			Work(ctx, 1<<30)
		})
		greedy, honest := inTurn(t.Context(), a, "greedy", func(context.Context) {}), inTurn(t.Context(), a, "honest", func(context.Context) {})
		close(release)
		if greedy, honest := <-greedy, <-honest; api.ReasonOf(greedy) != api.Reason_REASON_OVERLOADED || honest != nil {
			t.Errorf("the greedy caller got %v, and the other %v", greedy, honest)
		}
	})
}

// Addresses are cheap, so strangers could otherwise have a thousand turns for each of a gateway's.
func TestAllowancesTakeTurnsInALaneThatTheyShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		strangers, gateways := &Allowance{Memory: NewBudget(1<<20, 1<<20)}, &Allowance{Memory: NewBudget(1<<20, 1<<20)}
		lane := NewLane(1)
		release, _ := lane.Enter(t.Context())
		var served []string
		come := func(a *Allowance, caller string) {
			inTurn(t.Context(), a, caller, func(ctx context.Context) {
				leave, _ := lane.Enter(ctx)
				served = append(served, caller)
				leave()
			})
		}
		for _, caller := range []string{"a", "b", "c"} {
			come(strangers, caller)
		}
		come(gateways, "gateway")
		come(gateways, "gateway")
		release()
		synctest.Wait()
		if !slices.Equal(served, []string{"a", "gateway", "b", "gateway", "c"}) {
			t.Errorf("it served %v", served)
		}
	})
}

func TestAFewCallersCannotFillASparingLane(t *testing.T) {
	const each = 8
	lane := NewSparingLane(each)
	var waiting []chan struct{}
	for _, greedy := range []string{"a", "b", "c"} {
		for range 100 {
			if called := lane.join(greedy, nil); called != nil {
				waiting = append(waiting, called)
			}
		}
	}
	if lane.held["a"] != each || lane.join("honest", nil) != nil {
		t.Fatalf("the places are held as %v", lane.held)
	}
	for len(lane.held) > 0 {
		for caller := range lane.held {
			lane.leave(caller)
			break
		}
	}
	if lane.free != 2*each || lane.waiting.order.Len() > 0 {
		t.Fatalf("%d places are free, and %d callers still wait", lane.free, lane.waiting.order.Len())
	}
	for _, called := range waiting {
		<-called
	}
}
