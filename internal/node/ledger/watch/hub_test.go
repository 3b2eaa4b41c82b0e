package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func publish(h *Hub, id uint64, stage api.Stage, operator string) {
	revision := h.Position().Revision + 1
	drawn := &api.Drawn{Committee: []*api.Member{{Operator: []byte(operator)}}}
	h.Publish(Position{Revision: revision}, []Update{{Job: &api.Job{Id: id, Revision: revision, Stage: stage, Drawn: drawn}}})
}

func watcher(t *testing.T, h *Hub, filter Filter) *Watcher {
	w, _, _, err := h.Watch(filter)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// next returns what the watcher is sent, and after how long.
func next(t *testing.T, w *Watcher) ([]Update, time.Duration) {
	began := time.Now()
	updates, position, err := w.Next(t.Context(), time.Minute)
	if err != nil || position != w.hub.Position() {
		t.Fatalf("Next reached %v: %v", position, err)
	}
	return updates, time.Since(began)
}

func TestWhoIsWokenAndWhen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHub()
		mine, detailed := watcher(t, h, Filter{Operator: []byte("a")}), watcher(t, h, Filter{IDs: []uint64{1}, Detail: true})
		other := watcher(t, h, Filter{Operator: []byte("b"), IDs: []uint64{2}})
		want := func(what string, w *Watcher, count int, wait time.Duration) {
			t.Helper()
			updates, waited := next(t, w)
			if len(updates) != count || waited != wait || count == 1 && updates[0].Job.Revision != h.Position().Revision {
				t.Errorf("%s: %v after %v; want %d of the latest after %v", what, updates, waited, count, wait)
			}
		}

		publish(h, 1, api.Stage_STAGE_KEYGEN, "a")
		publish(h, 1, api.Stage_STAGE_VOTING, "a")
		publish(h, 1, api.Stage_STAGE_VOTING, "a")
		want("two stages", mine, 1, 0)
		want("two stages, in detail", detailed, 1, 0)
		want("somebody else's job", other, 0, time.Minute)

		publish(h, 1, api.Stage_STAGE_VOTING, "a")
		want("a new turnout", mine, 0, time.Minute)
		want("a new turnout, in detail", detailed, 1, turnoutInterval)

		publish(h, 1, api.Stage_STAGE_FAILED, "a")
		want("the end", mine, 1, 0)
		for _, w := range []*Watcher{mine, detailed, other} {
			w.Close()
		}
		if left := h.Watchers() + len(h.open.byID) + len(h.watchers) + len(h.byID) + len(h.byOperator); left != 0 {
			t.Errorf("the hub still has %d things", left)
		}
	})
}

func TestAWatcherThatWouldMissSomethingIsEnded(t *testing.T) {
	h := NewHub()
	stalled := watcher(t, h, Filter{})
	for id := range uint64(maxUnsent + 1) {
		publish(h, id, api.Stage_STAGE_FAILED, "a")
	}
	overtaken := watcher(t, h, Filter{})
	h.Reset(Position{Revision: 1 << 20}, nil)
	for w, want := range map[*Watcher]api.Reason{stalled: api.Reason_REASON_OVERLOADED, overtaken: api.Reason_REASON_UNAVAILABLE} {
		if updates, _, err := w.Next(t.Context(), time.Hour); len(updates) != 0 || api.ReasonOf(err) != want {
			t.Errorf("got %d updates and %v, want %s", len(updates), err, want.Name())
		}
	}
}

func TestOnlyTheFirstPublishersAreWokenAfterTheShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, drawn := NewHub(), new(api.Drawn)
		var watchers []*Watcher
		for member := range byte(5) {
			drawn.Committee = append(drawn.Committee, &api.Member{Operator: []byte{member}})
			watchers = append(watchers, watcher(t, h, Filter{Operator: []byte{member}}))
		}
		shares := []*api.Share{{Member: 4}, {Member: 1}, {Member: 2}, {Member: 3}}
		reach := func(stage api.Stage) {
			revision := h.Position().Revision + 1
			h.Publish(Position{Revision: revision}, []Update{{Job: &api.Job{Id: 1, Revision: revision, Stage: stage, Drawn: drawn, Shares: shares}}})
		}
		want := func(stage api.Stage, wait time.Duration, members ...int) {
			t.Helper()
			for _, member := range members {
				updates, waited := next(t, watchers[member-1])
				if len(updates) != 1 || updates[0].Job.Stage != stage || waited != wait {
					t.Errorf("member %d got %v after %v; want %v after %v", member, updates, waited, stage, wait)
				}
			}
		}

		reach(api.Stage_STAGE_DECRYPTING)
		want(api.Stage_STAGE_DECRYPTING, 0, 1, 2, 3, 4, 5)
		reach(api.Stage_STAGE_PUBLISHING)
		want(api.Stage_STAGE_PUBLISHING, 0, 4, 1, 2)
		want(api.Stage_STAGE_PUBLISHING, time.Minute, 3)
		// Whoever has heard of the shares would publish, and so must hear of the result.
		reach(api.Stage_STAGE_COMPLETE)
		want(api.Stage_STAGE_COMPLETE, 0, 4, 1, 2, 3)
		want(api.Stage_STAGE_COMPLETE, time.Minute, 5)
	})
}

func TestAResultThatComesWithTheSharesWakesNoMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHub()
		member, observer := watcher(t, h, Filter{Operator: []byte("a")}), watcher(t, h, Filter{})
		for stage, wait := range []time.Duration{0, time.Minute} {
			publish(h, 1, []api.Stage{api.Stage_STAGE_DECRYPTING, api.Stage_STAGE_COMPLETE}[stage], "a")
			seen, observerWaited := next(t, observer)
			heard, memberWaited := next(t, member)
			if len(seen) != 1 || observerWaited != 0 || len(heard) != 1 || memberWaited != wait {
				t.Errorf("the observer got %v after %v, and the member %v after %v", seen, observerWaited, heard, memberWaited)
			}
		}
	})
}
