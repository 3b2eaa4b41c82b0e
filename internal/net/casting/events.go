package casting

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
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
	r.held, g.hasRoom = true, false
	g.answered()
	p.hear(now)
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
	r.late, p.nearAt, p.hurryAt = true, now, now
	if g == p.current && !name.Stub {
		p.current = nil
	}
}

// OutOfTouch notes that a gateway's last word came with the news that it cannot reach the ledger. It still awaits
// the voter, but the seal will not wait for it. That stands until it next gives room or a pause.
func (p *Policy) OutOfTouch(gateway int) { p.gateways[gateway].outOfTouch = true }

// Release lets a ballot that was withheld be uploaded.
func (p *Policy) Release() { p.withheld = false }

// Ticketed notes that the ballot has gained a ticket.
func (p *Policy) Ticketed() {
	for i := range p.gateways {
		p.gateways[i].upload.lacksTicket, p.gateways[i].stub.lacksTicket = true, true
	}
}

// Room notes that a stub has ended with the word that its gateway would take the ballot.
func (p *Policy) Room(gateway int, now time.Time) {
	if g := &p.gateways[gateway]; g.stub.open {
		g.hasRoom, g.outOfTouch = true, false
		g.answered()
		p.end(g, &g.stub)
		p.hear(now)
		g.silentAt = now.Add(repeatAfter + p.silence()) // it has nothing to answer until the next stub
	}
}

// Paused notes that a stub has ended with the word to send it again after some time. Its gateway awaits the voter meanwhile.
func (p *Policy) Paused(gateway int, pause time.Duration, now time.Time) {
	if g := &p.gateways[gateway]; g.stub.open {
		g.pause = min(max(pause, leastPause), intake.LongestPause)
		g.stub.open, g.stub.paused, g.hasRoom, g.outOfTouch = false, true, false, false
		g.answered()
		g.answers = p.large // a small poll has its own share of room, so no crowd explains a long wait
		g.stubAt, g.silentAt = now.Add(g.pause), now.Add(g.pause+p.silence())
		if p.hear(g.stubAt); g.stubAt.After(p.backAt) {
			p.backAt = g.stubAt
		}
	}
}

func (g *gateway) answered() { g.unanswered, g.breaks, g.answers, g.failed = 0, 0, true, false }

func (p *Policy) hear(until time.Time) {
	if until.After(p.heardAt) {
		p.heardAt = until
	}
}

// Unconnected notes that a request has had no connection for [Policy.ConnectWait]. It stays open.
func (p *Policy) Unconnected(name Request, now time.Time) {
	if g, r := p.find(name); r.unread() && p.mayBeOff(name.Gateway) {
		g.silentAt = now
	}
}

// ConnectWait is how long a gateway whose machine is on takes to accept a connection, at most, and whether that matters to a request.
func (p *Policy) ConnectWait(name Request) (wait time.Duration, matters bool) {
	return repeatAfter/4 + p.delay, p.mayBeOff(name.Gateway)
}

// mayBeOff is true only of the first gateway: a second one that was slow to connect would be a crowd's reason to try a third.
func (p *Policy) mayBeOff(gateway int) bool {
	return gateway == p.tried[0] && !p.gateways[gateway].answers
}

// Broke notes that a request has ended with no word from the gateway itself.
func (p *Policy) Broke(name Request, now time.Time) {
	g, r := p.find(name)
	if !r.open {
		return
	}
	if p.fail(g, r, now); !g.stub.paused && !g.stub.open {
		p.backOff(g, now)
	}
}

// backOff keeps a crowd that a gateway has turned away from dialling again all at once. A small poll's
// voters are no crowd, and near the close there is no time to spare, so those wait for a second at most.
func (p *Policy) backOff(g *gateway, now time.Time) {
	bound := repeatAfter
	if p.large {
		bound = max(bound, min(repeatAfter<<g.breaks, longestWait, p.nearAt.Sub(now)))
	}
	g.breaks, p.draw = min(g.breaks+1, mostUnanswered), p.draw*drawStep%Draws
	if wait := drawn(bound, p.draw); wait > 0 && now.Add(wait).After(g.stubAt) {
		g.stubAt = now.Add(wait)
	}
}

// drawn is the part of a time that a draw picks, in whole milliseconds.
func drawn(bound time.Duration, draw int) time.Duration {
	return time.Duration(bound.Milliseconds()*int64(draw)/Draws) * time.Millisecond
}

// fail ends an open request that has come to nothing.
func (p *Policy) fail(g *gateway, r *request, now time.Time) {
	if g.stub.paused { // it has said when to come back
		r.open = false
		return
	}
	p.end(g, r)
	g.hasRoom = false
	if !g.upload.open { // a stub's bad luck is no reason to leave an upload
		g.silentAt, g.failed = now, true
	}
}

// end spaces the stubs at a gateway that keeps failing, but only in a crowd, which would otherwise all be there in its first second back.
// That begins only after the W for which a voter may be awaited.
func (p *Policy) end(g *gateway, r *request) {
	if r.open = false; !g.stub.open {
		g.stubAt = g.stub.sent.Add(max(repeatAfter, min(max(g.pause, p.crowd()), repeatAfter<<g.unanswered/8)))
	}
}

// crowd is the longest pause that two gateways have given. So no one liar keeps a voter from a sound gateway.
func (p *Policy) crowd() time.Duration {
	var longest, second time.Duration
	for _, other := range p.gateways {
		longest, second = max(longest, other.pause), max(second, min(longest, other.pause))
	}
	return second
}

// Refused notes a gateway's own refusal, whether or not it may pass.
func (p *Policy) Refused(name Request, reason api.Reason, now time.Time) {
	g, r := p.find(name)
	if !r.open {
		return
	}
	p.hear(now)
	if name.Stub && reason == api.Reason_REASON_OVERLOADED { // its crowd is too large even to be given pauses
		g.pause = max(g.pause, longestWait)
	}
	if reason.Retryable() {
		p.fail(g, r, now)
		// An upload that found no room has only been told to send the stub.
		g.failed = g.failed && (name.Stub || reason != api.Reason_REASON_OVERLOADED)
		return
	}
	p.gateways[name.Gateway], p.refusedAt = gateway{out: true}, now
	p.refusals = append(p.refusals, Refusal{Gateway: name.Gateway, Reason: reason})
	// If the ballot is false, the others would await it to the end of their pauses, and then warn.
	for i := range p.gateways {
		if g := &p.gateways[i]; g.stub.paused && gist(reason) != api.Reason_REASON_TOO_LATE {
			g.stubAt = now
		}
	}
}

// Lied notes that a gateway's answer has failed its check. It is not asked again.
func (p *Policy) Lied(number int) { p.gateways[number] = gateway{out: true} }
