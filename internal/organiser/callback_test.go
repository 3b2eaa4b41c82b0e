package organiser

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/callbacktest"
	"github.com/quorumglass/quorumglass/internal/net/callback"
)

func TestCallbacks(t *testing.T) {
	inOffices(t, map[string]func(*office){
		"it is tried until it is taken":  calledUntilTaken,
		"other trouble holds no call up": calledDespiteTrouble,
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
	_, err := o.db.Exec("PRAGMA query_only = ON")
	o.must(err)
	answer(http.StatusOK) // which the desk cannot note
	o.restart()
	moved.Await(want)(http.StatusNoContent)
	o.await(func(s Status) bool { return s.CallbackTrouble == "" && o.poll().Called != "" })
	o.restart()
	moved.WantNone(pace)
	o.must(o.Delete(o.id))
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
	o.must(o.set(o.id, func(p *Poll) { p.Trouble = "It is gone." }))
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
