package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/node/gateway/queue"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Traffic here is taken to be light, so no store waits for a round. Only whole nodes have those.
//
// gatherFor is the least time between two stores, and resendAfter how long the log has to bear out a replica.
const gatherFor, resendAfter = 40 * time.Millisecond, time.Second

// A lane carries one shard's ballots from a gateway's queue into the log. It stands in for
// package bundler, and is simpler: it has no window, and asks every box at once.
type lane struct {
	g       *gateway
	shard   uint32
	alarm   alarm
	nextAt  time.Duration
	batches [][]*queued
}

func (g *gateway) lane(shard uint32) *lane {
	if g.lanes[shard] == nil {
		l := &lane{g: g, shard: shard}
		l.alarm, g.lanes[shard] = alarm{in: g.process, ring: l.take}, l
	}
	return g.lanes[shard]
}

func unsettled(batch []*queued) []*queued {
	return slices.DeleteFunc(slices.Clone(batch), func(b *queued) bool { return b.done })
}

func (l *lane) freeSettled() {
	l.batches = slices.DeleteFunc(l.batches, func(batch []*queued) bool {
		if slices.ContainsFunc(batch, func(b *queued) bool { return !b.done }) {
			return false
		}
		for range batch {
			l.g.queue.Free(l.shard, 1)
		}
		return true
	})
}

func (l *lane) take() {
	g := l.g
	if g.w.now < l.nextAt {
		l.alarm.set(l.nextAt - g.w.now)
		return
	}
	batch := g.queue.Take(l.shard, intake.MaxRows, intake.MaxRows)
	if len(batch) == 0 {
		return
	}
	l.batches, l.nextAt = append(l.batches, batch), g.w.now+gatherFor
	l.alarm.set(gatherFor)
	l.freeSettled()
	g.compute(time.Duration(len(batch))*costPerBallot, func() {
		for _, b := range unsettled(batch) {
			if b.kind == plan.Illegal {
				g.drop(b, awaited.False, api.Refuse(api.Reason_REASON_BAD_PROOF, "the proof does not hold"))
			} else {
				g.core.SetHand(b.who, awaited.Proved)
			}
		}
		l.carry(batch, 0)
	})
}

func (l *lane) carry(batch []*queued, try int) {
	if batch = unsettled(batch); len(batch) == 0 {
		return
	}
	g, began, stored := l.g, l.g.w.now, false
	var votes []*vote
	for _, b := range batch {
		votes = append(votes, b.vote)
	}
	l.store(votes, func(bundle *api.Bundle) {
		stored = true
		g.queue.SetReach(l.shard, true)
		l.send(batch, bundle, try)
	})
	var mindReach func()
	mindReach = func() {
		switch left := max(began, g.outOfTouch) + intake.W - g.w.now; {
		case stored:
		case left > 0:
			g.after(left, mindReach)
		default:
			g.queue.SetReach(l.shard, false)
			for _, b := range unsettled(batch) {
				g.drop(b, awaited.Empty, queue.OutOfReach(l.shard))
			}
		}
	}
	mindReach()
}

// store goes on until Q boxes have signed.
func (l *lane) store(votes []*vote, done func(*api.Bundle)) {
	g, w := l.g, l.g.w
	bundle := &api.Bundle{Shard: l.shard, Gateway: g.key}
	for _, v := range votes {
		bundle.Rows = append(bundle.Rows, v.row)
	}
	for _, job := range intake.JobsOf(bundle.Rows) {
		bundle.Contexts = append(bundle.Contexts, intake.Context(g.log.known(w.pollOf(job))))
	}
	var ask func(keeper int)
	ask = func(keeper int) {
		if len(bundle.Helds) == w.genesis.Signers {
			return
		}
		keep := func(reply func(*api.Held, error)) { w.boxes[l.shard][keeper].keep(votes, reply) }
		call(g.process, w.boxes[l.shard][keeper].machine, keep, func(held *api.Held, err error) {
			if err != nil || len(bundle.Helds) == w.genesis.Signers {
				g.after(checkEvery, func() { ask(keeper) })
			} else if bundle.Helds = append(bundle.Helds, held); len(bundle.Helds) == w.genesis.Signers {
				slices.SortFunc(bundle.Helds, func(a, b *api.Held) int { return cmp.Compare(a.Keeper, b.Keeper) })
				done(bundle)
			}
		})
	}
	for keeper := range w.replicas {
		ask(keeper)
	}
}

// send goes on until the log has settled every ballot.
func (l *lane) send(batch []*queued, stored *api.Bundle, try int) {
	g := l.g
	isLate := func(b *queued) bool { return g.core.Standing(b.who, b.firstMs) == awaited.Late }
	if len(unsettled(batch)) == 0 || slices.ContainsFunc(batch, isLate) {
		l.carry(batch, try)
		return
	}
	if g.w.trace != nil {
		g.tracef("bundles %v, try %d", judge.VotersOf(stored.Rows), try)
	}
	if try == 0 {
		try = g.distrust.Steps(g.w.time())
	}
	askBy(g.pool, g.pool.beforeSeal(g.pool.home+try), submitBundle(dated(stored, g.log.read)), func(response *api.SubmitBundleResponse, err error) {
		pause := beatEvery
		for i, verdict := range response.GetVerdicts() {
			if verdict == api.Reason_REASON_REVOKED || verdict == api.Reason_REASON_OVER_WEIGHT {
				g.ask(batch[i].who)
			}
		}
		if err == nil && !slices.Contains(response.Verdicts, api.Reason_REASON_STALE) {
			pause = resendAfter
		}
		if api.ReasonOf(err) == api.Reason_REASON_EXPIRED {
			g.after(pause, func() { l.carry(batch, try+1) })
		} else {
			g.after(pause, func() {
				if pause == resendAfter && len(unsettled(batch)) > 0 {
					g.distrust.Belied(g.w.time(), try)
				}
				l.send(batch, stored, try+1)
			})
		}
	})
}

func dated(b *api.Bundle, logRead uint64) *api.Bundle {
	return &api.Bundle{Shard: b.Shard, Rows: b.Rows, Contexts: b.Contexts, Helds: b.Helds, Gateway: b.Gateway, LogRead: logRead}
}
