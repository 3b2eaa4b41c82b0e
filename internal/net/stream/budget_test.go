package stream

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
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

// hoards are the ways in which a gateway can hold room, and do next to nothing for it.
var hoards = map[string]func(*world, *Stream){
	"a call that never ends": func(_ *world, s *Stream) { beginCall(s) },
	"a call that is broken off just before it is late, and begun again": func(w *world, s *Stream) {
		beginCall(s)
		sleep.For(w.t.Context(), 900*time.Millisecond)
		s.Close()
	},
	"an answer that is not read": func(w *world, s *Stream) {
		w.freeze()
		go s.Certify(w.t.Context(), 1, nil) // a read was under way, and takes this answer
		time.Sleep(time.Millisecond)
		s.Certify(w.t.Context(), 1, [][]byte{make([]byte, hoarded)})
	},
}

func (w *world) freeze() {
	w.change(func() { w.frozen = make(chan struct{}) })
	w.t.Cleanup(func() { close(w.frozen) })
}

const hoarded = 600 << 10

func beginCall(s *Stream) {
	s.tls.Write(newFrame(kindCall, Certify, 1, make([]byte, hoarded)).encode())
}

func TestBugGatewaysThatHoardABudgetShutNoOtherOut(t *testing.T) {
	for name, hoard := range hoards {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget := NewBudget(4 << 20)
				reply := func(_ context.Context, call *Call) error { return call.Reply(make([]byte, small)) }
				for range 32 {
					w := newWorld(t)
					l, s := w.link(Closing, Handlers{Certify: reply})
					l.SetBudget(budget)
					go func() {
						for {
							go hoard(w, s)
							select {
							case s = <-w.accepted:
							case <-t.Context().Done():
								return
							}
						}
					}()
				}
				l, honest := newWorld(t).link(Closing, Handlers{Certify: func(ctx context.Context, call *Call) error {
					time.Sleep(250 * time.Millisecond)
					return echoJob(ctx, call)
				}})
				l.SetBudget(budget)
				time.Sleep(10 * time.Second)
				refused := 0
				for range 200 {
					if _, err := honest.Certify(t.Context(), 1, [][]byte{make([]byte, hoarded)}); err != nil {
						refused++
					}
					time.Sleep(130 * time.Millisecond)
				}
				if refused > 0 {
					t.Errorf("%d of an honest gateway's 200 batches were not signed", refused)
				}
			})
		})
	}
}

// The reply to a small call may be as large as any call.
func TestBugRepliesKeepToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held atomic.Int64
		budget, piece := NewBudget(4*large), make([]byte, large)
		for range 8 {
			w := newWorld(t)
			l, s := w.link(Open, Handlers{GetPiece: func(_ context.Context, call *Call) error {
				held.Add(large)
				defer held.Add(-large)
				return call.Reply(piece)
			}})
			l.SetBudget(budget)
			w.freeze()
			for range 4 {
				go s.Call(t.Context(), GetPiece, []byte{1})
			}
		}
		synctest.Wait()
		if held.Load() > 4*large {
			t.Errorf("replies that nobody reads hold %d MiB of a budget of %d", held.Load()>>20, 4*large>>20)
		}
	})
}
