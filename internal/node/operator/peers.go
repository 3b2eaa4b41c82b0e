package operator

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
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

// A source gathers one job's batches from its members, for the length of one check.
type source struct {
	*node
	job      *api.Job
	gatherer *pieces.Gatherer
	members  []*connection
}

type connection struct {
	http *http.Client

	mu      sync.Mutex
	service apiconnect.MemberServiceClient
}

func (p *peers) sourceFor(job *api.Job) *source {
	s := &source{node: p.node, job: job, gatherer: pieces.NewGatherer(len(job.Drawn.GetCommittee()), int(job.Spec().GetThreshold()))}
	for range job.Drawn.GetCommittee() {
		s.members = append(s.members, new(connection))
	}
	return s
}

func (s *source) gather(ctx context.Context, certificate *api.Certificate, batch piecestore.BatchID) ([][]byte, error) {
	return s.gatherer.Gather(ctx, certificate, func(ctx context.Context, member int) ([]byte, error) {
		if member == s.job.MemberNumber(s.public) {
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "that is the piece being rebuilt")
		}
		service, err := s.connect(ctx, member)
		if err != nil {
			return nil, err
		}
		response, err := service.GetPiece(ctx, &api.GetPieceRequest{Job: s.job.Id, BatchDigest: batch[:]})
		return response.GetPiece(), err
	})
}

// connect looks up a member's address, which may have changed since the draw.
func (s *source) connect(ctx context.Context, member int) (apiconnect.MemberServiceClient, error) {
	c := s.members[member-1]
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.service == nil {
		identity := s.job.Drawn.Committee[member-1].Operator
		response, err := s.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: identity})
		if err != nil {
			return nil, err
		}
		c.http = s.dialer.Client(identity)
		c.service = apiconnect.NewMemberServiceClient(c.http, "https://"+response.GetOperator().GetAddress(), rpc.ClientOptions())
	}
	return c.service, nil
}

func (s *source) close() {
	for _, c := range s.members {
		c.mu.Lock()
		if c.http != nil {
			c.http.CloseIdleConnections()
		}
		c.mu.Unlock()
	}
}
