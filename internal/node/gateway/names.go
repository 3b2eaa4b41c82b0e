package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Near a close, a voter is named to the replicas before it is told "in line". If this gateway
// then fails, the seal waits for that voter. One round of calls serves all who have come since the last.
// If a replica does not answer, this gateway may be the one that is cut off, so others name its voters too.

const (
	// roundEvery is the least time between two rounds.
	roundEvery = 50 * time.Millisecond
	// longestRound is how long voters wait for a slow replica. By then the word has left this machine.
	longestRound = 100 * time.Millisecond
	// fellowsAsked is how many other gateways are given a round that a replica has not answered.
	fellowsAsked = 2
)

// A round is what the replicas are to be told next.
type round struct {
	lines  map[uint64]*api.KeepHoldsRequest_Line
	voters int
	// own has, by poll, those of the joined who are in line at this gateway.
	own map[uint64][]uint32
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
	r.next = &round{lines: map[uint64]*api.KeepHoldsRequest_Line{}, own: map[uint64][]uint32{}, told: make(chan struct{})}
	return taken
}

// A change is what has become of a voter.
type change int

const (
	joined change = iota
	joinedElsewhere
	refused
)

// name notes a change. A round has room for more than a gateway can check in
// its time, and any further voter goes unnamed. Other gateways may fill only half.
func (r *rounds) name(poll uint64, serial uint32, what change) (told <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer sleep.Wake(r.due)
	next := r.next
	if next.voters == seal.MaxNamed || (what == joinedElsewhere && next.voters >= seal.MaxNamed/2) {
		return next.told
	}
	next.voters++
	if next.lines[poll] == nil {
		next.lines[poll] = &api.KeepHoldsRequest_Line{Job: poll}
	}
	said, same := next.lines[poll], func(other uint32) bool { return other == serial }
	if what == refused {
		said.Refused, next.own[poll] = append(said.Refused, serial), slices.DeleteFunc(next.own[poll], same)
		return next.told
	}
	// The replicas take the refusals last, and this ballot may be in place of one.
	said.Joined, said.Refused = append(said.Joined, serial), slices.DeleteFunc(said.Refused, same)
	if what == joined {
		next.own[poll] = append(next.own[poll], serial)
	}
	return next.told
}

// nameJoined returns a channel that is closed once a voter may be told "in line", or nil for now. It needs g.mu held.
func (g *gateway) nameJoined(now time.Time, p *poll, b *line.Ballot) <-chan struct{} {
	if !seal.NamesVoters(p.record.Spec(), now) {
		return nil
	}
	return g.rounds.name(p.id, b.Serial, joined)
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
		g.rounds.name(p.id, b.Serial, refused)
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
		if !g.tellReplicas(slices.Collect(maps.Values(r.lines))) {
			g.tellFellows(r.own)
		}
		close(r.told)
		sleep.For(g.ctx, roundEvery-time.Since(began))
	}
}

// tellReplicas leaves out those that are not in touch, so voters get in line while the ledger is out.
// It reports whether all have answered, since any one that lacks a name could seal without that voter.
func (g *gateway) tellReplicas(lines []*api.KeepHoldsRequest_Line) (all bool) {
	ctx, answered := context.WithTimeout(g.ctx, longestRound)
	var calls sync.WaitGroup
	var answers atomic.Int64
	for _, h := range g.holders {
		link := h.recentLink(seal.LapseAfter)
		if link == nil {
			continue
		}
		request := h.take()
		request.Lines = lines
		calls.Go(func() {
			if h.call(link, request) {
				answers.Add(1)
			}
		})
	}
	go func() {
		calls.Wait()
		answered()
	}()
	<-ctx.Done()
	return answers.Load() == int64(len(g.holders))
}

// tellFellows uses the streams that other gateways have dialled, so it works even if this one can dial nobody.
func (g *gateway) tellFellows(own map[uint64][]uint32) {
	request := new(api.KeepHoldsRequest)
	for poll, serials := range own {
		if len(serials) > 0 {
			request.Lines = append(request.Lines, &api.KeepHoldsRequest_Line{Job: poll, Joined: serials})
		}
	}
	if request.Lines == nil {
		return
	}
	asked := 0
	for _, fellow := range stream.Rank(g.key, g.reader.Network()) {
		s, err := g.members.Stream(fellow.Key)
		if err != nil || asked == fellowsAsked {
			continue
		}
		asked++
		go func() {
			ctx, cancel := context.WithTimeout(g.ctx, unreadyAfter)
			defer cancel()
			s.Ask(ctx, stream.NameVoters, request) // there is nobody else to tell
		}()
	}
}

// nameForFellow serves [stream.NameVoters]. It names only those whom the caller could have named itself.
func (g *gateway) nameForFellow(_ context.Context, call *stream.Call) error {
	request := new(api.KeepHoldsRequest)
	if err := call.Decode(request); err != nil {
		return err
	}
	for _, said := range request.Lines[:min(len(request.Lines), seal.MaxNamed)] {
		if g.mayName(call.Peer(), said.GetJob()) {
			for _, serial := range said.Joined[:min(len(said.Joined), seal.MaxNamed)] {
				g.rounds.name(said.Job, serial, joinedElsewhere)
			}
		}
	}
	return call.Reply(nil)
}

func (g *gateway) mayName(fellow []byte, poll uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.polls[poll]
	return p.open() && records.GatewayIndex(p.record.Requested.Gateways, fellow) >= 0 && seal.NamesVoters(p.record.Spec(), g.ledger.Now())
}
