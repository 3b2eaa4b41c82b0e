package operator

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// peers knows which other operators can no longer be counted on to keep pieces.
type peers struct {
	*node

	mu        sync.Mutex
	started   time.Time
	sightings map[string]sighting // by identity
}

type sighting struct {
	at        time.Time
	awaySince time.Time // zero if present
	left      bool
}

func newPeers(n *node) *peers {
	return &peers{node: n, started: time.Now(), sightings: make(map[string]sighting)}
}

// absent returns the seats of a job whose holders have left, or have been away for
// two rounds in a row. One that is leaving sees to its own hand-over.
func (p *peers) absent(ctx context.Context, job *api.Job, keepers records.Keepers) (absent seatSet, err error) {
	// Nobody stands in before the first round. That keeps these reads out of
	// the way when a whole network starts, or a member hurries to repair itself.
	if time.Since(p.started) < p.config.RepairEvery/2 {
		return 0, nil
	}
	for seat := 1; seat <= len(job.Drawn.Committee); seat++ {
		seen, err := p.look(ctx, keepers.Holder(job, seat))
		if err != nil {
			return 0, err
		}
		if seen.left || (!seen.awaySince.IsZero() && seen.at.After(seen.awaySince)) {
			absent = absent.with(seat)
		}
	}
	return absent, nil
}

// look asks the ledger about an operator at most once a round.
func (p *peers) look(ctx context.Context, identity []byte) (sighting, error) {
	p.mu.Lock()
	last := p.sightings[string(identity)]
	p.mu.Unlock()
	if time.Since(last.at) < p.config.RepairEvery/2 {
		return last, nil
	}
	response, err := p.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: identity})
	if err != nil {
		return sighting{}, err
	}
	peer := response.GetOperator()
	seen := sighting{at: time.Now(), left: peer.GetLeft()}
	if peer.GetAway() {
		seen.awaySince = cmp.Or(last.awaySince, seen.at)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.sightings, func(_ string, s sighting) bool { return time.Since(s.at) > 3*p.config.RepairEvery })
	p.sightings[string(identity)] = seen
	return seen, nil
}
