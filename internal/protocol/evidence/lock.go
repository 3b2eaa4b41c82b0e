package evidence

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
)

// Unlocked checks the proof that a job's result was released. With no proof it returns nil.
func (n *Network) Unlocked(id uint64, proof *api.LogProof) (*api.Unlocked, error) {
	if proof == nil {
		return nil, nil
	}
	events, err := n.Events(proof)
	if err != nil {
		return nil, err
	}
	if len(events) != 1 || events[0].GetJob() != id || events[0].GetUnlocked() == nil {
		return nil, fmt.Errorf("%w: this is not the release of poll %d", ErrWrongJob, id)
	}
	return events[0].GetUnlocked(), nil
}
