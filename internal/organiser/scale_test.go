package organiser

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// It only logs its times. HEAVY=1 adds the large roll.
func TestTimesOfMailSigninAndCallback(t *testing.T) {
	t.Parallel()
	sizes := []int{10}
	if os.Getenv("HEAVY") != "" {
		sizes = append(sizes, 50_000)
	}
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) { timeOnARollOf(t, size) })
	}
}

func timeOnARollOf(t *testing.T, size int) {
	o, network := newLoneOffice(t)
	c, key, err := o.account()
	o.must(err)
	o.must(c.Transfer(t.Context(), network.Treasury, keyfile.Public(key), 100*funds))
	var file strings.Builder
	for i := range size {
		fmt.Fprintln(&file, address(i))
	}
	o.must(o.Import(o.id, "list.txt", []byte(file.String())))
	o.must(o.Launch(t.Context(), o.id, 100*funds))
	o.run()
	o.await(isOpen)
	o.stop()
	measure := func(what string, times int, do func(int)) {
		began := time.Now()
		for i := range times {
			do(i)
		}
		t.Logf("%s: %v", what, (time.Since(began) / time.Duration(times)).Round(10*time.Microsecond))
	}

	var door *Door
	measure("opening the door", 1, func(int) { door = o.doorTo(o.db.Path()) })
	for _, what := range []string{"a first sign-in", "a later one"} {
		measure(what, 10, func(i int) {
			_, err := door.Admit(visitor(address(i), address(i*size/10)))
			o.must(err)
		})
	}

	box := o.mailbox(func(mailbox.Message) error { return nil })
	measure("queueing the invitations", 1, func(int) { o.must(o.Outbox.Invite(o.id)) })
	s := o.Outbox.NewSender("")
	measure("finding a retry", 5, func(int) {
		_, err := o.db.Messages.Next(o.id, store.Turn{Now: time.Now(), RetriesFirst: true})
		o.must(err)
	})
	measure("a message", 10, func(int) { s.Step(t.Context()) })
	if s.HangUp(); len(box.Messages()) != 1+10 {
		t.Errorf("%d messages went", len(box.Messages()))
	}
	measure("following the mail", 1, func(int) {
		_, err := o.Sending(o.id)
		o.must(err)
	})
	measure("the status after a change to all", 1, func(int) { o.status() })
	measure("the status after none", 10, func(int) { o.status() })
	measure("a message, and the status", 10, func(int) {
		s.Step(t.Context())
		o.status()
	})
	s.HangUp()

	receiver := o.receiver()
	o.must(o.Cancel(t.Context(), o.id))
	measure("from a start to the callback", 1, func(int) {
		o.run()
		receiver.Await(o.cancellation())(http.StatusOK)
	})
}
