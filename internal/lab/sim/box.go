package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/summing"
)

// A box stands in for package box. It never deletes, and fetches what it lacks only at the seal. Its total is package summing's.
type box struct {
	*process
	shard, keeper int // both from 0
	pool          *pool
	log           *follower
	// kept is on its disk.
	kept map[*vote]bool
}

// bootBox starts a box, in a replica's process or in its own.
func bootBox(p *process) {
	w := p.w
	b := &box{process: p, shard: p.index / len(w.replicas), keeper: p.index % len(w.replicas), pool: newPool(p, false), kept: p.ballots}
	w.boxes[b.shard][b.keeper] = b
	b.pool.learnTime(leastPause, func() {})
	b.log = b.pool.follow(0, func(leaves []leaf) {
		for _, l := range leaves {
			if l.GetSealed() != nil && int(w.pollOf(l.Job).shard()) == b.shard {
				b.addUp(w.pollOf(l.Job))
			}
		}
	})
}

func (b *box) keep(votes []*vote, reply func(*api.Held, error)) {
	isUnknown := func(v *vote) bool { return b.log.known(v.poll).GetKeyed() == nil }
	b.log.once(func() bool { return !slices.ContainsFunc(votes, isUnknown) }, func() {
		if !b.pool.clock.Known() {
			reply(nil, errUnavailable)
			return
		}
		held := &api.Held{Keeper: uint32(b.keeper + 1), TimeMs: b.pool.now().UnixMilli()}
		b.compute(time.Duration(len(votes))*costPerBallot, func() {
			b.sync(func() {
				for _, v := range votes {
					b.kept[v] = true
				}
				reply(held, nil)
			})
		})
	})
}

func (b *box) awaitsTotal(p *poll) bool { return b.log.known(p).Stage == api.Stage_STAGE_VOTING }

func (b *box) addUp(p *poll) {
	if !b.awaitsTotal(p) {
		return
	}
	var rows []*api.Row
	var votes []*vote
	for _, l := range b.w.log[:b.log.read] {
		for _, row := range l.Rows {
			if row.Job == p.job {
				rows, votes = append(rows, row), append(votes, p.votes[string(row.Digest)])
			}
		}
	}
	sealed := b.log.known(p)
	b.fetch(p, votes, func() {
		adder := must(summing.NewAdder(p.params, sealed, rows))
		for _, v := range votes {
			must(0, adder.Add(v.row, b.falseCiphertext(v)))
		}
		total := must(adder.Total(nil))
		b.tracef("has the total of job %d", p.job)
		b.offer(p, submitTotal(uint32(b.keeper+1), sealed, summing.Summed(p.params, sealed, total), total.Bytes()))
	})
}

// fetch asks the shard's other boxes until it has some ballots.
func (b *box) fetch(p *poll, votes []*vote, done func()) {
	over := false
	finished := func() bool {
		if !over && !slices.ContainsFunc(votes, func(v *vote) bool { return !b.kept[v] }) {
			over = true
			done()
		}
		return over || !b.awaitsTotal(p)
	}
	var ask func(peer *machine)
	ask = func(peer *machine) {
		if finished() || peer == b.machine {
			return
		}
		give := func(reply func([]*vote, error)) {
			reply(slices.DeleteFunc(slices.Clone(votes), func(v *vote) bool { return !peer.ballots[v] }), nil)
		}
		call(b.process, peer, give, func(given []*vote, _ error) {
			for _, v := range given {
				b.kept[v] = true
			}
			if !finished() {
				b.after(askAgainAfter, func() { ask(peer) })
			}
		})
	}
	for _, peer := range b.w.boxes[b.shard] {
		ask(peer.machine)
	}
}

// offer goes to the leader, and soon to all: Q boxes must meet at one replica.
func (b *box) offer(p *poll, total request[struct{}]) {
	var offer func(peer int, pause time.Duration)
	offer = func(peer int, pause time.Duration) {
		if b.awaitsTotal(p) {
			pinned(b.pool, peer, total, func(_ struct{}, err error) {
				if !api.ReasonOf(err).Retryable() {
					pause = surveyPatience
				}
				b.after(pause, func() { offer(peer, min(4*pause, surveyPatience)) })
			})
		}
	}
	for peer := range b.w.replicas {
		if peer == b.pool.leader {
			offer(peer, leastPause)
		} else {
			b.after(sealPatience/4, func() { offer(peer, leastPause) })
		}
	}
}
