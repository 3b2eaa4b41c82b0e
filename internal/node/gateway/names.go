package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Near a close, a voter is named to the replicas before it is told "in line". If this gateway
// then fails, the seal waits for that voter. One round of calls serves all who have come since the last.

const (
	// roundEvery is the least time between two rounds.
	roundEvery = 50 * time.Millisecond
	// longestRound is how long voters wait for a slow replica. By then the word has left this machine.
	longestRound = 100 * time.Millisecond
)

// A round is what the replicas are to be told next.
type round struct {
	lines  map[uint64]*api.KeepHoldsRequest_Line
	voters int
	// told is closed when they have been.
	told chan struct{}
}

// rounds has a lock of its own, since a word to the replicas must not wait for the lines.
type rounds struct {
	due  chan struct{}
	mu   sync.Mutex
	next *round
}

func newRounds() *rounds {
	r := &rounds{due: make(chan struct{}, 1)}
	r.take()
	return r
}

func (r *rounds) take() *round {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.next
	r.next = &round{lines: map[uint64]*api.KeepHoldsRequest_Line{}, told: make(chan struct{})}
	return taken
}

// name notes that a voter has joined a line, or else was refused. A round has room for
// more than a gateway can check in its time, and any further voter goes unnamed.
func (r *rounds) name(poll uint64, serial uint32, joined bool) (told <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer sleep.Wake(r.due)
	next := r.next
	if next.voters == seal.MaxNamed {
		return next.told
	}
	next.voters++
	if next.lines[poll] == nil {
		next.lines[poll] = &api.KeepHoldsRequest_Line{Job: poll}
	}
	change := next.lines[poll]
	if joined {
		// The replicas take the refusals last, and this ballot may be in place of one.
		change.Refused = slices.DeleteFunc(change.Refused, func(other uint32) bool { return other == serial })
		change.Joined = append(change.Joined, serial)
	} else {
		change.Refused = append(change.Refused, serial)
	}
	return next.told
}

// nameJoined returns a channel that is closed once a voter may be told "in line", or nil for now. It needs g.mu held.
func (g *gateway) nameJoined(now time.Time, p *poll, b *line.Ballot) <-chan struct{} {
	if !seal.NamesVoters(p.record.Spec(), now) {
		return nil
	}
	return g.rounds.name(p.id, b.Serial, true)
}

func (g *gateway) awaitNaming(named <-chan struct{}, b *line.Ballot) {
	if named == nil {
		return
	}
	select {
	case <-named:
	case <-placeOf(b).answered:
	case <-g.ctx.Done():
	}
}

// nameTicketless is for a voter who is still waiting here with a late ballot. Another gateway
// may have named them, and failed before it gave the ticket.
func (g *gateway) nameTicketless(b *line.Ballot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b.Late() {
		g.nameRefused(b)
	}
}

// nameRefused spares a seal the wait for a voter who has had their answer. It needs g.mu held.
func (g *gateway) nameRefused(b *line.Ballot) {
	p := placeOf(b).poll
	if !g.lines.HasEnded(p.id) && seal.NamesVoters(p.record.Spec(), g.ledger.Now()) {
		g.rounds.name(p.id, b.Serial, false)
	}
}

func (g *gateway) runRounds() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-g.rounds.due:
		}
		began, r := time.Now(), g.rounds.take()
		g.tellReplicas(slices.Collect(maps.Values(r.lines)))
		close(r.told)
		sleep.For(g.ctx, roundEvery-time.Since(began))
	}
}

// tellReplicas leaves out those that are not in touch, so voters get in line while the ledger is out.
func (g *gateway) tellReplicas(lines []*api.KeepHoldsRequest_Line) {
	ctx, answered := context.WithTimeout(g.ctx, longestRound)
	var calls sync.WaitGroup
	for _, h := range g.holders {
		link := h.recentLink(seal.LapseAfter)
		if link == nil {
			continue
		}
		request := h.take()
		request.Lines = lines
		calls.Go(func() { h.call(link, request) })
	}
	go func() {
		calls.Wait()
		answered()
	}()
	<-ctx.Done()
}
