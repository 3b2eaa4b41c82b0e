package holder

import (
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// liars rations the checks of those who have signed a proof that failed. Only members get so far, and each has paid a stake.
type liars struct {
	ration *limit.Rate
	known  sync.Map // by key
}

// newLiars lets each have one false proof checked a second, and all of them 16, as a replica does.
func newLiars() *liars { return &liars{ration: limit.NewRate(16, 1)} }

func (l *liars) note(signer []byte) {
	l.known.Store(string(signer), true)
	l.ration.Spend(limit.Key(signer), 1)
}

func (l *liars) has(signer []byte) bool {
	_, known := l.known.Load(string(signer))
	return known
}

// admit refuses a signer that has used up its ration.
func (l *liars) admit(signer []byte) error {
	if !l.has(signer) {
		return nil
	}
	if wait := l.ration.Take(limit.Key(signer), 0); wait > 0 {
		return limit.Overloaded("the rate for proofs that fail", wait)
	}
	return nil
}

// Trusts reports whether an operator has sent this box no false proof.
func (h *Holder) Trusts(signer []byte) bool { return !h.liars.has(signer) }
