package casting

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func (p *Policy) find(name Request) (*gateway, *request) {
	g := &p.gateways[name.Gateway]
	if name.Stub {
		return g, &g.stub
	}
	return g, &g.upload
}

// Held notes that a gateway has begun to hold a request, or has given a sign that it still does.
func (p *Policy) Held(name Request, now time.Time) {
	g, r := p.find(name)
	if !r.open {
		return
	}
	r.held, g.hasRoom, g.unanswered, p.heardAt = true, false, 0, now
	g.silentAt = now.Add(p.silence())
	g.stubAt = g.silentAt
}

// Late is [Policy.Held] for a gateway which says that the poll had closed. It may be lying, or this
// device's clock may be wrong. Either way a second gateway is needed at once.
func (p *Policy) Late(name Request, now time.Time) {
	g, r := p.find(name)
	if !r.open {
		return
	}
	p.Held(name, now)
	r.late, p.nearAt = true, now
	if g == p.current && !name.Stub {
		p.current = nil
	}
}

// Ticketed notes that the ballot has gained a ticket.
func (p *Policy) Ticketed() {
	for i := range p.gateways {
		p.gateways[i].upload.lacksTicket, p.gateways[i].stub.lacksTicket = true, true
	}
}

// Room notes that a stub has ended with the word that its gateway would take the ballot.
func (p *Policy) Room(gateway int, now time.Time) {
	if g := &p.gateways[gateway]; g.stub.open {
		g.end(&g.stub)
		g.hasRoom, p.heardAt = true, now
		g.silentAt = now.Add(repeatAfter + p.silence()) // it has nothing to answer until the next stub
	}
}

// Broke notes that a request has ended with no word from the gateway itself.
func (p *Policy) Broke(name Request, now time.Time) {
	g, r := p.find(name)
	if !r.open {
		return
	}
	g.end(r)
	g.hasRoom = false
	if !g.upload.open { // a stub's bad luck is no reason to leave an upload
		g.silentAt = now
	}
}

func (g *gateway) end(r *request) {
	if r.open = false; !g.stub.open {
		g.unanswered, g.stubAt = 0, g.stub.sent.Add(repeatAfter)
	}
}

// Refused notes a gateway's own refusal, whether or not it may pass.
func (p *Policy) Refused(name Request, reason api.Reason, now time.Time) {
	if _, r := p.find(name); !r.open {
		return
	}
	p.heardAt = now
	if reason.Retryable() {
		p.Broke(name, now)
		return
	}
	p.gateways[name.Gateway], p.refusedAt = gateway{out: true}, now
	p.refusals = append(p.refusals, Refusal{Gateway: name.Gateway, Reason: reason})
}

// Lied notes that a gateway's answer has failed its check. It is not asked again.
func (p *Policy) Lied(number int) { p.gateways[number] = gateway{out: true} }
