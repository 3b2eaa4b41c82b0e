package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// This file follows package stream's Link, as it is near a close and behind a proxy. Without
// one the kernel does the pinging.
const beat = 500 * time.Millisecond

// A link is a member's stream to one gateway.
type link struct {
	to *gateway // nil while there is none
	// silent counts the beats since the gateway last spoke.
	silent int
}

// tendLinks pings each gateway every other beat, and dials one that is gone or silent at every beat.
func (m *member) tendLinks() {
	unsealed := func(s *seating) bool {
		stage := s.core.Proved().GetStage()
		return stage == api.Stage_STAGE_KEYGEN || stage == api.Stage_STAGE_VOTING
	}
	if !slices.ContainsFunc(m.seats, unsealed) {
		return
	}
	for i := range m.links {
		l := &m.links[i]
		l.silent++
		switch g := l.to; {
		case g == nil || l.silent >= 4:
			m.dial(i)
		case l.silent == 2:
			m.send(g.process, func() { g.send(m.process, func() { l.silent = 0 }) })
		}
	}
}

// handshake takes a round trip for TCP and one for TLS.
func (p *process) handshake(to *machine, done func(error)) {
	p.after(2*p.w.oneWay(), func() {
		call(p, to, func(reply func(struct{}, error)) { reply(struct{}{}, nil) }, func(_ struct{}, err error) { done(err) })
	})
}

// dial takes a round trip for TCP and one for TLS, after which the member says hello.
func (m *member) dial(to int) {
	l := &m.links[to]
	handshake := func(reply func(*gateway, error)) { reply(m.w.gateways[to], nil) }
	m.after(2*m.w.oneWay(), func() {
		call(m.process, m.w.gateways[to].machine, handshake, func(g *gateway, err error) {
			if err != nil || l.to == g {
				return
			}
			l.to, l.silent = g, 0
			m.send(g.process, func() { g.accept(m) })
			m.mourn(g.process, func() {
				if l.to == g {
					l.to = nil
				}
			})
		})
	})
}
