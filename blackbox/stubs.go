//go:build linux

package main

import (
	"cmp"
	"encoding/base64"
	"net/url"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// A stubber casts by plain HTTP, at one gateway at a time: docs/casting.md. Its Path may give it a habit:
//
//   - "curl-stub" sends the stub first, and the ballot up to a second later, so perhaps after the close;
//   - "curl-vanish" sends only the stub;
//   - "curl-forged" shows tickets that are not its own.
type stubber struct {
	*booth
	*Cast
	ballot, stub []byte // a spoilt ballot has no stub
	tickets      []string
}

const vanished = "vanished" // an outcome

func (s *stubber) vote(at int) (*api.Receipt, string) {
	if s.Path == "curl-forged" {
		s.tickets = s.falseTickets()
	}
	hasRoom := s.Path != "curl-stub" && s.Path != "curl-vanish"
	for until := now() + 90_000; ; {
		g, path, body := s.gateways[at%len(s.gateways)], "/cast", s.ballot
		if *misuse && g.name == s.Liar { // its voters are cleared behind its back
			at++
			continue
		}
		if !hasRoom && s.stub != nil {
			path, body = "/stub", s.stub
		}
		s.First = cmp.Or(s.First, g.name)
		isHeld := false
		answer, reason := g.postBallot(path+"?"+url.Values{"ticket": s.tickets}.Encode(), body, func(ticket string) {
			isHeld = true
			s.keep(g, ticket)
		})
		if !passing(reason) && reason != "" {
			s.Refusals = append(s.Refusals, Word{g.name, reason, now()})
		}
		switch hasRoom = answer.GetRoom(); {
		case hasRoom && s.Path == "curl-vanish":
			return nil, vanished
		case hasRoom && s.Path == "curl-stub":
			nap(s.Serial * 37 % 1000)
		case hasRoom:
		case answer.GetPauseMs() > 0:
			s.count("stubs that got a pause")
			nap(int64(answer.PauseMs))
		case !passing(reason) || now() > until:
			return answer.GetReceipt(), reason
		case !isHeld && (path == "/stub" || s.stub == nil): // an upload that was refused unread is followed by its stub
			at++
			fallthrough
		default:
			nap(50)
		}
	}
}

func (s *stubber) keep(g *node, ticket string) {
	if ticket == "" {
		return
	}
	if len(s.tickets) < 2 && !slices.ContainsFunc(s.Tickets, func(w Word) bool { return w.Gateway == g.name }) {
		s.tickets = append(s.tickets, ticket)
	}
	s.Tickets = append(s.Tickets, Word{g.name, "", now()})
	s.lastTicket.Store(&ticket)
}

// falseTickets returns another ballot's ticket in this poll, and the same with an earlier time.
func (b *booth) falseTickets() []string {
	stolen := b.lastTicket.Load()
	if stolen == nil {
		return nil
	}
	var ticket api.Ticket
	must(0, proto.Unmarshal(must(base64.RawURLEncoding.DecodeString(*stolen)), &ticket))
	ticket.TimeMs -= 1000
	b.count("late ballots with false tickets")
	return []string{*stolen, base64.RawURLEncoding.EncodeToString(must(proto.Marshal(&ticket)))}
}
