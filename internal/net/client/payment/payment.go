// Package payment makes a write that costs money exactly once, whatever crashes and whichever answers are lost.
//
// The ledger makes a signed write at most once, however often it is sent. So the write is saved before it is sent, those
// very bytes are sent until their fate is known, and another is signed only once the network has refused them for good.
package payment

import (
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A Note keeps one write until its fate is known: in a file for a command, and in the store for a console or a register.
// Only one caller at a time may use it.
type Note interface {
	// Saved returns the write of an earlier try, or nil.
	Saved() []byte
	// Save must not return nil until the write would outlast a crash.
	Save(write []byte) error
	// Refused is told that the saved write was not made, and never will be. It reports whether to sign another
	// in the place of one that an earlier try left. After an error the write must still be saved.
	Refused(ctx context.Context, refusal error) (signAnew bool, err error)
}

// A Finder is a [Note] whose writes have a name, and which may have been restored to a time before one was made.
type Finder interface {
	Note
	// Found is given the write that the ledger made in place of the saved one, and with the same nonce. It saves that instead.
	Found(first []byte) error
}

// A Settle sends a write, as [client.Client.Settle] does.
type Settle func(ctx context.Context, write []byte) (uint64, error)

// A Sign makes a new write.
type Sign func() ([]byte, error)

// A RefusedError says that nothing was paid, and that nothing will be. After any other error the note may have a write that is yet to be made.
type RefusedError struct{ Refusal error }

func (e RefusedError) Error() string { return e.Refusal.Error() }
func (e RefusedError) Unwrap() error { return e.Refusal }

// Once settles the note's write, or signs one if it has none. It returns the number of the poll or roll that the write made or changed.
// The note keeps a write that was made, so calling again pays nothing: the caller forgets it once it has acted on the outcome.
//
// Sign may be nil if the note has a write, which is then only settled. It is called once more if its write is refused
// as NetworkFull or Underpaid: the line of requests may have grown long since its quote, or the price have risen. It must then quote again, within any limit that the payer has set.
func Once(ctx context.Context, note Note, settle Settle, sign Sign) (uint64, error) {
	if write := note.Saved(); write != nil {
		number, signAnew, err := try(ctx, note, settle, write)
		if !signAnew || sign == nil {
			return number, err
		}
	}
	number, err := signAndTry(ctx, note, settle, sign)
	refused, _ := errors.AsType[RefusedError](err)
	if reason := api.ReasonOf(refused.Refusal); reason == api.Reason_REASON_NETWORK_FULL || reason == api.Reason_REASON_UNDERPAID {
		return signAndTry(ctx, note, settle, sign)
	}
	return number, err
}

func signAndTry(ctx context.Context, note Note, settle Settle, sign Sign) (uint64, error) {
	write, err := sign()
	if err != nil {
		return 0, err
	}
	if err := note.Save(write); err != nil {
		return 0, err
	}
	number, _, err := try(ctx, note, settle, write)
	return number, err
}

func try(ctx context.Context, note Note, settle Settle, write []byte) (number uint64, signAnew bool, _ error) {
	number, refusal := settle(ctx, write)
	_, isUnsettled := errors.AsType[*client.UnsettledError](refusal)
	// An error that is no refusal says nothing of what an earlier try did.
	if isUnsettled || api.ReasonOf(refusal) == api.Reason_REASON_UNSPECIFIED {
		return number, false, refusal
	}
	if paid, ok := errors.AsType[*client.PaidBeforeError](refusal); ok && paid.IsAlike {
		if finder, ok := note.(Finder); ok {
			return paid.Job, false, finder.Found(paid.First)
		}
	}
	signAnew, err := note.Refused(ctx, refusal)
	if err != nil {
		return 0, false, err
	}
	return 0, signAnew, RefusedError{refusal}
}
