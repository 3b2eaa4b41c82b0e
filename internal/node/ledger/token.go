package ledger

import (
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// withToken is why a replica has ended, with what it hands to its next process.
type withToken struct {
	error
	token []byte
}

func (e withToken) Unwrap() error { return e.error }

// TokenOf returns the Config.Token for the process that follows one which [Run] has ended with an error, or nil.
// With it the ledger goes on if another replica dies in a handover.
func TokenOf(err error) []byte {
	if ended, ok := errors.AsType[withToken](err); ok && errors.Is(err, ErrNewEra) {
		return ended.token
	}
	return nil
}

// tokenFor is for a node that has stopped. It gives one only for the very next era, and only if this replica has applied its charter.
func (n *node) tokenFor(passage *eras.Passage) []byte {
	next := passage.To.Network
	isNext := next.Charter().GetCause() == api.Charter_CAUSE_HANDOVER && len(passage.Records()) == len(n.eras.Records())+1
	sound := n.standing.proven.Load() && n.astray() == nil
	if !isNext || !sound || n.state.Summary().Era.ID != passage.To.ID || !keepsSeats(n.genesis, next) {
		return nil
	}
	return n.replica.Token(passage.To.ID)
}

// keepsSeats reports whether a handover only refills or adds seats. Half of the new roster then meets every
// majority of the old, and a vote that was cast for a seat cannot pass for one for another stayer.
func keepsSeats(from, to *genesis.Genesis) bool {
	for seat, replica := range from.Replicas {
		if now := to.Roster().Seat(replica.Key); now >= 0 && now != seat {
			return false
		}
	}
	return len(to.Replicas) >= len(from.Replicas)
}
