package gateway

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// A visit is one request to cast a ballot.
type visit struct {
	*gateway
	reply http.ResponseWriter
	began time.Time // by this machine's clock
	// shown are the tickets that it came with, and good is one of them that is known to hold.
	shown []seal.Ticket
	good  *seal.Ticket
	// uploaded ends the wait for its ballot. It may be called again.
	uploaded func()
}

// takeBallots serves [rpc.CastPath]. It reads the tickets before the body, so
// that a seal can wait for a ballot that is still coming over a slow link. That takes no upload
// of a stranger, so it has a rate. Past it, a ticket is still honoured once its ballot has come.
func (g *gateway) takeBallots(w http.ResponseWriter, r *http.Request) {
	v := &visit{gateway: g, reply: w, began: time.Now(), uploaded: func() {}}
	for _, text := range rpc.Tickets(r) {
		if ticket, ok := seal.ParseTicket(text); ok {
			v.shown = append(v.shown, ticket)
		}
	}
	for _, ticket := range v.shown {
		if v.good == nil && g.limits.tickets.Take(g.limits.client(r), 1) == 0 {
			v.expect(ticket)
		}
	}
	defer v.uploaded()
	route := limit.Route{MaxBody: maxBallot, Serve: receiveBallots(v.cast, g.metrics)}
	g.limits.crossOrigin(g.limits.uploads, route).ServeHTTP(w, r)
}

// expect tells a ticket's lane of the upload, if the ticket holds.
func (v *visit) expect(ticket seal.Ticket) {
	v.mu.Lock()
	p := v.polls[ticket.Job]
	known := p.open()
	v.mu.Unlock()
	if !known || !v.seals.Honours(p.record, ticket) {
		return
	}
	v.good = &ticket
	over := func(now time.Time) { v.lines.Expect(now, p.id, -1) }
	v.step(func(now time.Time) {
		if v.polls[p.id] == p { // or it has been dropped meanwhile
			v.lines.Expect(now, p.id, 1)
			v.uploaded = sync.OnceFunc(func() { v.step(over) })
		}
	})
}

// hasTicket reports whether one of the poll's gateways has said that this very ballot was in time.
func (v *visit) hasTicket(p *poll, ballot [32]byte) bool {
	if v.good != nil && v.good.Job == p.id && v.good.Ballot == ballot {
		return true
	}
	return slices.ContainsFunc(v.shown, func(t seal.Ticket) bool { return t.Ballot == ballot && v.seals.Honours(p.record, t) })
}

// ticketedPolls are those of which the lines have said [line.Ticketed]. They have a lock
// of their own, since a word to the replicas must not wait for the lines.
type ticketedPolls struct {
	mu    sync.Mutex
	polls map[uint64]bool
}

func (t *ticketedPolls) set(poll uint64, ticketed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.polls == nil {
		t.polls = map[uint64]bool{}
	}
	t.polls[poll] = true
	if !ticketed {
		delete(t.polls, poll)
	}
}

func (t *ticketedPolls) list() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	polls := slices.Sorted(maps.Keys(t.polls))
	return polls[:min(len(polls), seal.MaxTicketed)]
}
