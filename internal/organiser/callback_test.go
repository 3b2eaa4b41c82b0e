package organiser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/callbacktest"
	"github.com/quorumglass/quorumglass/internal/net/callback"
)

func TestCallbacks(t *testing.T) {
	inOffices(t, map[string]func(*office){
		"it is tried until it is taken":  calledUntilTaken,
		"other trouble holds no call up": calledDespiteTrouble,
		"the receiver can hold it off":   heldOffByTheReceiver,
		"earlier polls are not told":     notCalledForThePast,
	})
}

func calledUntilTaken(o *office) {
	first, moved := o.receiver(), callbacktest.Start(o)
	o.refused(o.SetCallback("ftp://127.0.0.1"), "https://")
	moved.Secret = first.Secret
	o.open()
	first.WantNone(pace)
	o.stop()
	o.must(o.Cancel(o.Context(), o.id))
	want := o.cancellation()

	o.restart()
	first.Await(want) // and the desk stops while it waits for the answer
	o.restart()
	first.Await(want)(callbacktest.Lost)
	first.Await(want)(http.StatusFound)
	o.await(func(s Status) bool { return s.CallbackTrouble != "" })
	o.refused(o.Delete(o.id), "callback")

	o.must(o.SetCallback(moved.URL))
	answer := moved.Await(want)
	_, err := o.db.TestingOnlyDB().Exec("PRAGMA query_only = ON")
	o.must(err)
	answer(http.StatusOK) // which the desk cannot note
	o.restart()
	moved.Await(want)(http.StatusNoContent)
	o.await(func(s Status) bool { return s.CallbackTrouble == "" && o.poll().Called != "" })
	o.restart()
	moved.WantNone(pace)
	o.must(o.Delete(o.id))
}

func heldOffByTheReceiver(o *office) {
	var calls, status atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		if status.Load() == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "3600")
		}
		w.WriteHeader(int(status.Load()))
	}))
	defer server.Close()
	o.must(o.SetCallback(server.URL))
	o.open()
	o.stop()
	o.must(o.Cancel(o.Context(), o.id))
	for o.poll().Stage() != Failed {
		o.must(o.Refresh(o.Context(), o.id))
	}
	for answer, want := range map[int32]int32{http.StatusTooManyRequests: 1, http.StatusGone: 1, http.StatusBadGateway: 3} {
		calls.Store(0)
		status.Store(answer)
		o.must(o.SetCallback(server.URL))
		for range 3 {
			(&caller{desk: o.Desk}).call(o.Context(), o.poll()) // a new one, as after a restart
		}
		if trouble := o.poll().CallbackTrouble; calls.Load() != want || !strings.Contains(trouble, fmt.Sprint(answer)) {
			o.Errorf("status %d got %d calls, and left %q", answer, calls.Load(), trouble)
		}
	}
}

func notCalledForThePast(o *office) {
	receiver := callbacktest.Start(o)
	o.open()
	o.must(o.Cancel(o.Context(), o.id))
	o.await(func(s Status) bool { return s.Stage == Failed })
	o.must(o.SetCallback(receiver.URL))
	receiver.WantNone(2 * pace)
	o.must(o.Delete(o.id))
}

// As when the network no longer has the rows that say who voted.
func calledDespiteTrouble(o *office) {
	receiver := o.receiver()
	o.open()
	o.stop()
	o.must(o.Cancel(o.Context(), o.id))
	for o.poll().Stage() != Failed {
		o.must(o.Refresh(o.Context(), o.id))
	}
	o.must(o.db.Set(o.id, func(p *Poll) { p.Trouble = "It is gone." }))
	var calling sync.WaitGroup
	defer calling.Wait()
	calling.Go(func() { (&caller{desk: o.Desk}).call(o.Context(), o.poll()) })
	receiver.Await(o.cancellation())(http.StatusOK)
}

func (o *office) receiver() *callbacktest.Receiver {
	receiver := callbacktest.Start(o)
	o.must(o.SetCallback(receiver.URL))
	settings, err := o.Callback()
	o.must(err)
	receiver.Secret = settings.Secret
	return receiver
}

func (o *office) cancellation() callback.Ending {
	return callback.Ending{Network: fmt.Sprintf("%x", o.config.Client.NetworkID()), Poll: o.poll().Number, Outcome: "Cancelled"}
}
