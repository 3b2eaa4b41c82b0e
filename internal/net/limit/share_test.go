package limit

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func at(n int) Caller { return Address(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)})) }

// take returns a hold that is released when it is evicted, or nil.
func take(b *Budget, caller Caller, amount int) (h *Hold) {
	h = b.Hold(caller, func() { h.Release() })
	if h.Grow(amount) {
		return h
	}
	h.Release()
	return nil
}

func TestWhoIsOneCaller(t *testing.T) {
	for _, test := range []struct {
		a, b string
		same bool
	}{
		{"192.0.2.1:1", "192.0.2.1:2", true},
		{"192.0.2.1:1", "[::ffff:192.0.2.1]:1", true},
		{"192.0.2.1:1", "192.0.2.2:1", false},
		{"[2001:db8::1]:1", "[2001:db8::2]:1", true},
		{"[2001:db8::1]:1", "[2001:db8:0:1::1]:1", false},
	} {
		if (Remote(test.a) == Remote(test.b)) != test.same {
			t.Errorf("%s and %s: one caller should be %v", test.a, test.b, test.same)
		}
	}
}

func TestManyGreedyCallersLeaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const greedy, share = 256, 100
		b := NewBudget(greedy*share, greedy*share)
		for range 2 * share {
			for i := range greedy {
				take(b, at(i), 1)
			}
		}
		small := take(b, at(1000), share/2)
		if small == nil {
			t.Fatal("a newcomer did not get half an even share")
		}
		if take(b, at(1001), 10*share) != nil {
			t.Error("a large request evicted small ones that had only just begun")
		}
		time.Sleep(stale)
		large := take(b, at(1001), 10*share)
		if large == nil {
			t.Fatal("stalled requests kept a large one out")
		}
		for i := range 10 * greedy {
			take(b, at(i%greedy), 1)
		}
		if !large.Grow(0) {
			t.Error("callers that stall evicted a large request that had only just begun")
		}
		for i := range 100 * greedy {
			take(b, at(i%greedy), 1)
		}
		if !small.Grow(1) {
			t.Error("the newcomer was evicted by callers that held more")
		}
	})
}

func TestAFloodOfConnectionsEvictsItself(t *testing.T) {
	b := NewBudget(64, 64)
	b.Hold(at(1000), func() { t.Error("the lone connection was evicted") }).Seize(1)
	for i := range 10_000 {
		var h *Hold
		h = b.Hold(at(i%12), func() { h.Release() })
		h.Seize(1)
		if h.amount != 1 || b.Used() > 64 {
			t.Fatalf("connection %d holds %d, and all hold %d", i, h.amount, b.Used())
		}
	}
}

func TestACallerThatHasNotLetGoGetsNoMore(t *testing.T) {
	b := NewBudget(10, 10)
	stuck := b.Hold(at(1), func() {})
	stuck.Grow(10)
	take(b, at(2), 1).Release()
	if take(b, at(1), 1) != nil {
		t.Error("memory that was never given back was given out again")
	}
	stuck.Release()
	if take(b, at(1), 10) == nil {
		t.Error("the caller is still shut out")
	}
}

func TestABudgetAddsUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := NewBudget(100, 60)
		var holds []*Hold
		amount := rapid.IntRange(0, 70)
		some := func(t *rapid.T) *Hold { return rapid.SampledFrom(holds).Draw(t, "hold") }
		add := func(t *rapid.T) { holds = append(holds, b.Hold(at(rapid.IntRange(0, 4).Draw(t, "caller")), func() {})) }
		add(t)
		t.Repeat(map[string]func(*rapid.T){
			"hold":    add,
			"grow":    func(t *rapid.T) { some(t).Grow(amount.Draw(t, "amount")) },
			"seize":   func(t *rapid.T) { some(t).Seize(amount.Draw(t, "amount")) },
			"shrink":  func(t *rapid.T) { some(t).Shrink(amount.Draw(t, "amount")) },
			"release": func(t *rapid.T) { some(t).Release() },
			"": func(t *rapid.T) {
				all, each := 0, map[Caller]int{}
				for _, h := range holds {
					all += h.amount
					each[h.caller] += h.amount
					if each[h.caller] > 60 {
						t.Fatal("a caller holds too much")
					}
				}
				if all != b.Used() || all > 100 {
					t.Fatalf("%d is held, and %d is counted", all, b.Used())
				}
			},
		})
		for _, h := range holds {
			h.Release()
		}
		if b.Used()+len(b.owners)+len(b.byHeld) != 0 {
			t.Fatal("something is left")
		}
	})
}

func TestARateIsSharedEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, greedy, seconds = 10_000, 99, 100
		r, spent := NewRate(perSecond, perSecond), 0
		for range 10 * seconds {
			for i := range greedy {
				for r.Take(at(i), 200) == 0 {
					spent += 200
				}
			}
			if wait := r.Take(at(1000), perSecond/(greedy+1)/10); wait > 0 {
				t.Fatalf("a caller within an even share must wait %v", wait)
			}
			time.Sleep(time.Second / 10)
		}
		if spent < perSecond*seconds*9/10 || spent > perSecond*(seconds+3*burst) {
			t.Errorf("the greedy spent %d in %d s", spent, seconds)
		}
	})
}

func TestARateSaysWhenToTryAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRate(1000, 10)
		r.Take(at(1), 150)
		wait := r.Take(at(1), 1)
		time.Sleep(wait - time.Second)
		early := r.Take(at(1), 1)
		time.Sleep(time.Second)
		if wait != 10*time.Second || early == 0 || r.Take(at(1), 1) != 0 {
			t.Errorf("told to wait %v, and a second early, %v", wait, early)
		}
	})
}

func TestAllowancesTakeTurnsAndSoDoTheirCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{room: func() int { return 0 }}
		strangers, known := new(Allowance), new(Allowance)
		served := make(chan string, 10)
		join := func(ctx context.Context, a *Allowance, caller int, name string) {
			go func() {
				if q.wait(ctx, a, at(caller), 0) == nil {
					served <- name
				}
			}()
			synctest.Wait()
		}
		givenUp, giveUp := context.WithCancel(t.Context())
		join(givenUp, strangers, 3, "given up")
		for _, name := range []string{"a1", "a2", "a3"} {
			join(t.Context(), strangers, 1, name)
		}
		join(t.Context(), strangers, 2, "b1")
		join(t.Context(), known, 1, "k1")
		join(t.Context(), known, 1, "k2")
		giveUp()
		synctest.Wait()
		if q.Waiting() != 6 {
			t.Errorf("%d are waiting", q.Waiting())
		}
		var order []string
		for range 6 {
			order = append(order, <-served)
		}
		if want := []string{"a1", "k1", "b1", "k2", "a2", "a3"}; !slices.Equal(order, want) {
			t.Errorf("served %v, want %v", order, want)
		}
	})
}

func TestRankedRequestsGoInOrderAndLeaveTurnsToTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, a := &Queue{room: func() int { return 0 }}, new(Allowance)
		served := make(chan uint64, 10)
		for caller, rank := range []uint64{0, 0, 3, 2, 1, 3, 1, 2, 4} {
			go func() {
				q.wait(t.Context(), a, at(caller), rank)
				served <- rank
			}()
			synctest.Wait()
		}
		var order []uint64
		for range 9 {
			order = append(order, <-served)
		}
		if want := []uint64{1, 1, 0, 2, 2, 0, 3, 3, 4}; !slices.Equal(order, want) {
			t.Errorf("served %v, want %v", order, want)
		}
	})
}

func TestARequestThatIsGivenUpLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{room: func() int { return 0 }}
		ctx, cancel := context.WithTimeout(t.Context(), lookEvery/2)
		defer cancel()
		for rank := range uint64(2) {
			if err := q.wait(ctx, new(Allowance), at(1), rank); err == nil || q.Waiting() != 0 {
				t.Errorf("it got %v, and %d are still waiting", err, q.Waiting())
			}
		}
		time.Sleep(lookEvery)
	})
}

func TestAQueueSeesTheProcessesOwnCrowd(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	q := NewQueue()
	idle := q.room()
	for range 4 * max(idle, leastCrowd) {
		go func() {
			for ctx.Err() == nil {
			}
		}()
	}
	if crowded := q.room(); idle <= 0 || crowded > 0 {
		t.Errorf("room for %d when idle, and for %d when crowded", idle, crowded)
	}
}

func TestDescriptorsAreKeptBack(t *testing.T) {
	for _, descriptors := range []int{1024, 4096, 65536} {
		a, b := NewBudget(4096, 1), NewBudget(16384, 1)
		fit(descriptors, []*Budget{a, b})
		if left := descriptors - a.size - b.size; left < min(keptDescriptors, descriptors/2) || a.size < 100 || a.size > 4096 {
			t.Errorf("of %d descriptors, connections get %d and %d", descriptors, a.size, b.size)
		}
	}
}
