// Package backlog manages a rush. It paces the draws, and judges when a job
// that lacks dealings or shares is stuck, and so needs its spare members, and when
// it is only waiting its turn.
//
// No fixed delay tells the two apart. One that suits a lone job sends every
// spare to work in a rush, just when the network can least afford it. So a job
// is given time in proportion to what all jobs still lack. As a rush drains
// that shrinks, and the spares of the few jobs left behind go at once. So they do
// if it stops draining, since then what is lacking is not on its way.
package backlog

import (
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/watch"
)

const (
	// The time that a job is given for each message that the network lacks. They
	// are some ten times what a message takes when a rush is draining, so that
	// spares are called when about a tenth of it is left.
	perDealing = 15 * time.Millisecond
	perShare   = 4 * time.Millisecond
	// A swamped replica takes so many times as long.
	swampedSlowdown = 10

	// A backlog has stalled if it changes by less than stallChange in the time given
	// for stallMessages. A small machine may drain one at little more than that.
	stallMessages, stallChange = 100, 20

	// A dealing takes so many round trips from the draw to the log, most of them
	// for TCP to get up to speed. No more than maxTransit is allowed for them.
	tripsPerDealing = 20
	maxTransit      = 2 * time.Second

	// MaxAge is when a job stops being part of a rush. It is then stuck for sure,
	// and holds up no other job's spares.
	MaxAge = 30 * time.Second

	// Freshness is how long one count is used.
	Freshness = 20 * time.Millisecond
)

// Missing returns how many dealings or shares a job still needs.
func Missing(job *api.Job) int {
	switch job.GetStage() {
	case api.Stage_STAGE_KEYGEN:
		return int(job.Spec().GetThreshold()) - len(job.Dealings)
	case api.Stage_STAGE_DECRYPTING:
		return int(job.Spec().GetThreshold()) - len(job.Shares)
	}
	return 0
}

// age is the time since a job began to collect dealings or shares.
func age(job *api.Job, now time.Time) time.Duration {
	return now.Sub(time.UnixMilli(max(job.GetDrawn().GetTimeMs(), job.GetClosed().GetTimeMs())))
}

// InTransit reports whether distance alone explains a job's missing dealings. A
// spare's needless dealing is stored on only a majority and named by no entry, so
// every restart must copy it. Shares are small and awaited, and get no such time.
func InTransit(job *api.Job, now time.Time, roundTrip time.Duration) bool {
	return job.Stage == api.Stage_STAGE_KEYGEN && age(job, now) < min(tripsPerDealing*roundTrip, maxTransit)
}

// A Gauge is safe for concurrent use.
type Gauge struct {
	// Open returns the jobs that are not final.
	Open func() []*api.Job
	// Swamped, if set, reports whether the replica is too busy to keep up. What is
	// lacking may then be waiting for a processor there, and spares would only join the queue.
	Swamped func() bool

	// Shard, if set, says where a job's work is checked. Each such place has a backlog of its own.
	Shard func(*api.Job) uint32
	// Behind, if set, is like Swamped, for one of those.
	Behind func(shard uint32) bool

	mu      sync.Mutex
	counted time.Time
	jobs    int // how many were counted
	queues  map[queueName]*queue
}

type queueName struct {
	shard    uint32
	dealings bool
}

// A queue is the backlog of one kind of message.
type queue struct {
	missing, wanted int
	// undrawn is what the jobs that wait for their draws will want.
	undrawn int
	// The backlog has stayed near level since levelSince.
	level      int
	levelSince time.Time
	// fell is set if it was seen to come down to that level.
	fell bool
}

// Stuck reports whether a job has waited longer than the backlog explains.
func (g *Gauge) Stuck(job *api.Job, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count(now)
	name := g.nameOf(job)
	q, each := g.queue(name, now), perShare
	if name.dealings {
		each = perDealing
	}
	if (g.Swamped != nil && g.Swamped()) || (g.Behind != nil && g.Behind(name.shard)) {
		each *= swampedSlowdown
	}
	// Before a quarter has come, silence only means that everyone is still proving.
	stalled := now.Sub(q.levelSince) >= stallMessages*each && 4*q.missing <= 3*q.wanted
	// The last jobs of a rush look overdue, while what they lack is a moment from the log.
	draining := q.fell && now.Sub(q.levelSince) < stallMessages*perShare/2
	return stalled || age(job, now) >= MaxAge || (!draining && age(job, now) >= time.Duration(q.missing+q.undrawn)*each)
}

func (g *Gauge) nameOf(job *api.Job) queueName {
	name := queueName{dealings: job.Stage <= api.Stage_STAGE_KEYGEN}
	if g.Shard != nil {
		name.shard = g.Shard(job)
	}
	return name
}

func (g *Gauge) queue(name queueName, now time.Time) *queue {
	if g.queues == nil {
		g.queues = map[queueName]*queue{}
	}
	if g.queues[name] == nil {
		g.queues[name] = &queue{levelSince: now}
	}
	return g.queues[name]
}

func (g *Gauge) count(now time.Time) {
	if now.Sub(g.counted).Abs() < max(Freshness, watch.ListLife(g.jobs)) {
		return
	}
	for _, q := range g.queues {
		q.missing, q.wanted, q.undrawn = 0, 0, 0
	}
	open := g.Open()
	g.jobs = len(open)
	for _, job := range open {
		if job.Stage == api.Stage_STAGE_DRAWING {
			g.queue(g.nameOf(job), now).undrawn += int(job.Spec().GetThreshold())
		} else if missing := Missing(job); missing > 0 && age(job, now) < MaxAge {
			q := g.queue(g.nameOf(job), now)
			q.missing += missing
			q.wanted += int(job.Spec().GetThreshold())
		}
	}
	// Nothing is counted while no spare asks, and nothing is known of that time.
	unwatched := now.Sub(g.counted) > time.Second
	for _, q := range g.queues {
		level := q.missing + q.undrawn
		if change := level - q.level; unwatched || max(change, -change) >= stallChange {
			q.level, q.levelSince, q.fell = level, now, !unwatched && change < 0
		}
	}
	g.counted = now
}
