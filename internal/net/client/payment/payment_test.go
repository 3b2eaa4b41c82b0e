package payment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

var errCrash = errors.New("the program was killed")

// A world is a note and a ledger that fail at random, both before and after they have done their work.
type world struct {
	*testing.T
	lots  *rand.Rand
	saved []byte
	// made says what the ledger has decided of each write that has reached it. inFlight may still reach it.
	made     map[string]bool
	inFlight []string
	signed   int
}

func (w *world) fails() bool { return w.lots.IntN(4) == 0 }

func (w *world) Saved() []byte { return w.saved }

func (w *world) store(write []byte) error {
	if w.fails() {
		return errCrash
	}
	if w.saved = write; w.fails() {
		return errCrash
	}
	return nil
}

func (w *world) Save(write []byte) error { return w.store(write) }

func (w *world) Refused(context.Context, error) (bool, error) { return true, w.store(nil) }

func (w *world) sign() ([]byte, error) {
	w.signed++
	return fmt.Append(nil, w.signed), nil
}

func (w *world) arrive(write string) bool {
	if _, isDecided := w.made[write]; !isDecided {
		w.made[write] = w.lots.IntN(2) == 0
	}
	return w.made[write]
}

func (w *world) settle(_ context.Context, write []byte) (uint64, error) {
	if !bytes.Equal(write, w.saved) {
		w.Fatal("a write was sent before it was saved")
	}
	w.inFlight = append(w.inFlight, string(write))
	switch {
	case w.fails():
		return 0, new(client.UnsettledError)
	case w.fails():
		return 0, errors.New("something failed on this computer")
	case w.arrive(string(write)):
		return 7, nil
	}
	if w.fails() {
		return 0, api.Refuse(api.Reason_REASON_NETWORK_FULL, "the line is long")
	}
	return 0, api.Refuse(api.Reason_REASON_EXPIRED, "it came too late")
}

func (w *world) payments() (n int) {
	for _, write := range w.inFlight {
		w.arrive(write)
	}
	for _, isMade := range w.made {
		if isMade {
			n++
		}
	}
	return n
}

func TestItPaysOnceWhateverFails(t *testing.T) {
	for seed := range uint64(2000) {
		w := &world{T: t, lots: rand.New(rand.NewPCG(seed, 0)), made: map[string]bool{}}
		for successes := 0; successes < 2; { // the second is that of a caller who crashed before acting on the first
			number, err := Once(t.Context(), w, w.settle, w.sign)
			if _, isRefused := errors.AsType[RefusedError](err); isRefused && w.payments() > 0 {
				t.Fatalf("seed %d: it says that nothing was paid", seed)
			}
			if err == nil && number == 7 {
				successes++
			}
		}
		if n := w.payments(); n != 1 {
			t.Fatalf("seed %d: it has paid %d times", seed, n)
		}
	}
}
