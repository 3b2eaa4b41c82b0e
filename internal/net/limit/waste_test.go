package limit

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnreadRepliesLeaveTheRateToThoseWhoRead(t *testing.T) {
	bothProtocols(t, func(t *testing.T, h2 bool) {
		const rate, reply, deaf = 4 << 20, 256 << 10, 40
		s := newSite(t, 8<<20)
		s.Rate, s.Waste = NewRate(rate, rate), NewRate(rate/4, rate/4)
		for range 30 {
			for from := range deaf {
				post(t.Context(), s.client(from, h2), nil, 0, reply)
			}
			time.Sleep(time.Second)
		}
		for range 20 { // an even share would allow two or three
			s.wantServed(t, h2, 0, reply)
		}
		if s.Waste.Take(at(0), 0) == 0 {
			t.Error("one that reads nothing may ask again at once")
		}
	})
}

func TestAPromotedRequestIsChargedItsHeaders(t *testing.T) {
	const waiting, padding = 32 << 10, 15 << 10
	arriving, inLine := &Allowance{Memory: NewBudget(1<<20, 1<<20)}, NewBudget(1<<20, 1<<20)
	r := httptest.NewRequest(http.MethodPost, "/", nil)
	r.Header.Set("Padding", strings.Repeat("x", padding))
	arriving.Serve(httptest.NewRecorder(), r, at(1), Route{Serve: func(_ http.ResponseWriter, r *http.Request, _ []byte) {
		Promote(r.Context(), inLine, waiting)
		if arriving.Memory.Used() != 0 || inLine.Used() < waiting+padding {
			t.Errorf("it holds %d bytes as a stranger, and %d in line", arriving.Memory.Used(), inLine.Used())
		}
	}})
}

func TestEvictionIsToldApartFromHangingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Allowance{Memory: NewBudget(2*PerRequest, 2*PerRequest)}
		ctx, hangUp := context.WithCancel(t.Context())
		evicted := false
		go a.Serve(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), at(1), Route{
			Serve: func(_ http.ResponseWriter, r *http.Request, _ []byte) { <-Evicted(r.Context()); evicted = true },
		})
		synctest.Wait()
		hangUp()
		time.Sleep(stale)
		if evicted {
			t.Fatal("hanging up was taken for eviction")
		}
		take(a.Memory, at(2), PerRequest)
		synctest.Wait()
		if !evicted {
			t.Error("the handler was not told")
		}
	})
}

func TestAnEvictedReplyOfKnownSizeWastesNoMoreThanThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Allowance{Memory: NewBudget(1<<20, 1<<20), Rate: NewRate(1<<20, 1<<20), Waste: NewRate(PerRequest, PerRequest)}
		a.Serve(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil), at(1), Route{
			Deposit: 100 * Bulky,
			Serve: func(w http.ResponseWriter, r *http.Request, _ []byte) {
				Reserve(r.Context(), 50)
				ticketOf(r.Context()).evict()
				w.Write(make([]byte, 50))
			},
		})
		if wait := a.Waste.Take(at(1), 0); wait > 0 {
			t.Errorf("for a few bytes its caller is barred for %v", wait)
		}
	})
}

func TestAMeteredRequestLeavesItsMemoryToThoseWithNoRate(t *testing.T) {
	free, metered := &Allowance{Memory: NewBudget(1<<20, 1<<20)}, &Allowance{Memory: NewBudget(1<<20, 1<<20)}
	free.Serve(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil), at(1), Route{Serve: func(_ http.ResponseWriter, r *http.Request, _ []byte) {
		held := free.Memory.Used()
		if err := Meter(r.Context(), metered, 0); err != nil || free.Memory.Used() != 0 || metered.Memory.Used() != held {
			t.Errorf("of %d bytes, %d have stayed and %d have moved: %v", held, free.Memory.Used(), metered.Memory.Used(), err)
		}
	}})
	if metered.Memory.Used() != 0 {
		t.Error("it has kept memory after its end")
	}
}
