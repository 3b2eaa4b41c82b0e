//go:build linux

package main

import (
	"math/rand/v2"
	"sync"

	"github.com/quorumglass/quorumglass/api"
)

// A meeting is a motion in each round, all on one standing roll. check_meeting.go judges what only they do.
const motion = "motion"

const motionChanges = 3

func (w *world) callMeeting(script []*plan) {
	var roll int64
	for _, p := range script {
		if p.Kind != motion {
			continue
		} else if roll == 0 {
			roll = w.makeRoll(w.registrar, p.voters+3, &w.Rolls[1])
		}
		p.roll, p.registrar = roll, w.registrar
	}
}

// joiner is the voter number that the roll gains about this motion's close.
func (p *plan) joiner() int64 { return p.voters + 3 + int64(p.round) }

// asMotion asks for a close that is later than the one for which voters come, so that the chair must move it.
func (p *plan) asMotion(spec *api.JobSpec) {
	spec.Changes, spec.MaxVoters = motionChanges, uint32(p.joiner())
	spec.EarliestCloseMs, spec.ClosesMs, spec.LatestCloseMs = p.Close-2000, p.Close+5000, p.Close+6000
}

// lastMoment returns how long before a deadline a write is sent to race it.
func lastMoment(rng *rand.Rand) int64 { return pick[int64](rng, 3000, 1500, 700, 300, 150, 60, 20, -5) }

func (w *world) move(p *plan, at, number, closes int64) (isMade bool) {
	sleepUntil(at)
	m := &Move{Number: number, Closes: closes}
	w.record(func() { p.Moves = append(p.Moves, m) })
	write := &api.Write{Action: &api.Write_Move{Move: &api.Move{Job: uint64(p.ID), Number: uint32(number), ClosesMs: closes}}}
	return w.submit(w.sign(p.key, p.expiry(), write), &m.Answers).Says == "ok"
}

// movedTo returns the close that the organiser was last told of, or zero.
func (p *Poll) movedTo() (closes int64) {
	for _, m := range p.Moves {
		if m.Answers[0].Says == "ok" {
			closes = m.Closes
		}
	}
	return closes
}

// chair closes a motion early: with barely enough notice, or by two rival moves, or too early and then back again as that close comes.
func (b *booth) chair(p *plan, requested int64, group *sync.WaitGroup) {
	spare, rival := lastMoment(p.rng), p.rng.Int64N(10)-5
	switch p.rng.IntN(3) {
	case 0:
		group.Go(func() { b.move(p, p.Close-silence-spare, 1, p.Close) })
	case 1:
		group.Go(func() { b.move(p, p.Close-4000, 1, p.Close) })
		group.Go(func() { b.move(p, p.Close-4000+rival, 1, p.Close-500) })
	default:
		group.Go(func() {
			if early := p.Close - 2000; b.move(p, early-3500, 1, early) {
				b.move(p, early-spare, 2, p.Close+1200)
			}
		})
	}
	group.Go(func() { b.move(p, p.Close-7000, 1, requested+1001) }) // beyond the latest close
}

func (b *booth) holdMotion(p *plan, requested int64, leads []int64, group *sync.WaitGroup) {
	b.chair(p, requested, group)
	b.join(p, group)
	for i, lead := range leads {
		serial := (i + 7*p.round) % len(leads) // so that each member is sometimes early, and sometimes late
		at := p.Close - lead
		sleepUntil(at - 3000)
		voter, replacedIn := p.voter(serial), serial/3
		if p.rng.IntN(4) == 0 {
			b.waver(p, voter, at, group)
		} else {
			vote := b.prepare(p, voter)
			group.Go(func() { sleepUntil(at); vote() })
		}
		if replacedIn > p.round {
			continue
		}
		// Three links are replaced in each motion, while they vote. From then on both links of those members vote.
		voter.Generation = 1
		vote, after := b.prepare(p, voter), pick[int64](p.rng, -200, -5, 5, 15, 30, 60, 150)
		group.Go(func() {
			if sleepUntil(at + after); replacedIn == p.round {
				b.revoke(p, voter.Serial)
			}
			vote()
		})
	}
}

func (b *booth) prepare(p *plan, voter Cast) (vote func()) {
	c, answers := p.choose(voter)
	_, make := b.pass(p.registrar, c)
	ballot := make(answers...)
	return func() { b.send(c, ballot, "client", 0) }
}

// join adds a member at the last moment, who votes at once.
func (b *booth) join(p *plan, group *sync.WaitGroup) {
	vote, at := b.prepare(p, p.voter(int(p.joiner()))), p.Close-lastMoment(p.rng)
	group.Go(func() {
		sleepUntil(at)
		if b.changeRoll(p, p.joiner(), &b.Joins, func(change *api.ChangeRoll) { change.Size = uint32(p.joiner() + 1) }) {
			vote()
		}
	})
}

// waver changes a vote as often as it may. The last change races the close.
func (b *booth) waver(p *plan, voter Cast, at int64, group *sync.WaitGroup) {
	casts, votes := make([]Cast, 1+motionChanges), make([][][]int, 1+motionChanges)
	for turn := range casts {
		voter.Turn = int64(turn)
		casts[turn], votes[turn] = p.choose(voter)
	}
	ballots, last := b.chain(p.registrar, voter, votes), p.Close-lastMoment(p.rng)
	group.Go(func() {
		sleepUntil(at)
		for turn, ballot := range ballots {
			if turn == motionChanges {
				sleepUntil(last)
			}
			if !b.send(casts[turn], ballot, "client", 0) {
				return
			}
		}
	})
}
