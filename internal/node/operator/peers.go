package operator

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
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
	leaving   bool
}

func newPeers(n *node) *peers {
	return &peers{node: n, started: time.Now(), sightings: make(map[string]sighting)}
}

// absent lists the members who signed some of a job's batches and are leaving,
// or have been away for two rounds in a row.
func (p *peers) absent(ctx context.Context, job *api.Job) ([]int, error) {
	// Nobody stands in before the first round. That keeps these reads out of
	// the way when a whole network starts, or a member hurries to repair itself.
	if time.Since(p.started) < p.config.RepairEvery/2 {
		return nil, nil
	}
	var absent []int
	for i, member := range job.Drawn.GetCommittee() {
		seen, err := p.look(ctx, member.Operator)
		if err != nil {
			return nil, err
		}
		if seen.leaving || !seen.awaySince.IsZero() && seen.at.After(seen.awaySince) {
			absent = append(absent, i+1)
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
	seen := sighting{at: time.Now(), leaving: peer.GetLeaving() || peer.GetLeft()}
	if peer.GetAway() {
		if seen.awaySince = last.awaySince; seen.awaySince.IsZero() {
			seen.awaySince = seen.at
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.sightings, func(_ string, s sighting) bool { return time.Since(s.at) > 3*p.config.RepairEvery })
	p.sightings[string(identity)] = seen
	return seen, nil
}
