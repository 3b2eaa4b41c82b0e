package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// This file follows package gateway's names.go, and has its times.
const (
	roundEvery, longestRound = 50 * time.Millisecond, 100 * time.Millisecond
	fellowsAsked             = 2
)

// A change is what has become of a voter.
type change int

const (
	joined change = iota
	joinedElsewhere
	refused
)

// A naming is one change, and what waits until the replicas have been told of it.
type naming struct {
	*vote
	change
	told func()
}

type rounds struct {
	next              []naming
	roundDue, inRound bool
}

func (g *gateway) nameVoter(v *vote, what change, told func()) {
	// The replicas take the refusals last, and this ballot may be in place of one.
	g.next = slices.DeleteFunc(g.next, func(n naming) bool { return n.change == refused && n.sameVoter(v) })
	g.next = append(g.next, naming{v, what, told})
	g.callRound()
}

func (v *vote) sameVoter(other *vote) bool { return v.poll == other.poll && v.Serial == other.Serial }

func (g *gateway) callRound() {
	g.roundDue = true
	if !g.inRound {
		g.inRound = true
		g.after(0, g.round)
	}
}

func (g *gateway) round() {
	if !g.roundDue {
		g.inRound = false
		return
	}
	began, named := g.w.now, g.next
	g.next, g.roundDue = nil, false
	g.tellReplicas(linesOf(named), func(all bool) {
		if !all {
			g.tellFellows(named)
		}
		for _, n := range named {
			n.told()
		}
		g.after(roundEvery-(g.w.now-began), g.round)
	})
}

func linesOf(named []naming) (lines []*api.KeepHoldsRequest_Line) {
	for _, n := range named {
		at := slices.IndexFunc(lines, func(l *api.KeepHoldsRequest_Line) bool { return l.Job == n.poll.job })
		if at < 0 {
			at, lines = len(lines), append(lines, &api.KeepHoldsRequest_Line{Job: n.poll.job})
		}
		if n.change == refused {
			lines[at].Refused = append(lines[at].Refused, n.Serial)
		} else {
			lines[at].Joined = append(lines[at].Joined, n.Serial)
		}
	}
	return lines
}

// tellReplicas leaves out those that are not in touch, and says whether all have answered.
func (g *gateway) tellReplicas(lines []*api.KeepHoldsRequest_Line, told func(all bool)) {
	awaited, answers, over := 0, 0, false
	end := func() {
		if !over {
			over = true
			told(answers == len(g.answered))
		}
	}
	for replica := range g.answered {
		if !g.heardWithin(replica, seal.LapseAfter) {
			continue
		}
		awaited++
		request := g.take(replica)
		request.Lines = lines
		g.callHolds(replica, request, func(err error) {
			awaited--
			if err == nil {
				answers++
			}
			if awaited == 0 {
				end()
			}
		})
	}
	g.after(longestRound, end)
	if awaited == 0 {
		end()
	}
}

// tellFellows passes over a gateway whose stream has been reset, but not one that has only fallen silent.
func (g *gateway) tellFellows(named []naming) {
	asked := 0
	for i := 1; i < len(g.w.gateways) && asked < fellowsAsked; i++ {
		fellow := g.w.gateways[(g.index+i)%len(g.w.gateways)]
		if fellow.dead && !fellow.cut {
			continue
		}
		asked++
		g.send(fellow.process, func() { fellow.nameForFellow(named) })
	}
}

func (g *gateway) nameForFellow(named []naming) {
	for _, n := range named {
		p := g.poll(n.poll.job)
		answered := slices.ContainsFunc(named, func(other naming) bool { return other.change == refused && other.sameVoter(n.vote) })
		if n.change == joined && !answered && p != nil && p.record != nil && seal.NamesVoters(n.poll.spec, g.pool.now()) {
			g.nameVoter(n.vote, joinedElsewhere, func() {})
		}
	}
}

func (g *gateway) nameRefused(v *vote) {
	if !g.lines.HasEnded(v.poll.job) && seal.NamesVoters(v.poll.spec, g.pool.now()) {
		g.nameVoter(v, refused, func() {})
	}
}
