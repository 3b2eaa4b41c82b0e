package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// A request is what a replica does for one call.
type request[T any] func(r *replica, reply func(T, error))

func pinned[T any](pl *pool, peer int, serve request[T], done func(T, error)) {
	w := pl.w
	call(pl.process, w.machines[peer], func(reply func(T, error)) { serve(w.replicas[peer], reply) }, func(value T, err error) {
		switch {
		case err == errBroken:
			pl.judge(peer, false)
		case err == errUnavailable:
			w.unavailable++
		default:
			pl.peers[peer].heard = w.now
		}
		done(value, err)
	})
}

// An asking is a call that goes on until some replica's answer is not "try again".
type asking[T any] struct {
	*pool
	route
	serve request[T]
	done  func(T, error)
	over  bool

	race             hedge.Race
	pending, suspect []bool
	attempts         int
	refusals         []api.Reason
	latest, probeAt  time.Duration
	alarm            alarm
}

// A route says where a call begins, and how much it doubts.
type route struct {
	first int
	// insist begins there even if that replica is suspect.
	insist bool
	// agreeing is how many replicas must give a refusal, if more than one.
	agreeing int
	// haste, if not zero, is how long the first attempt is counted on.
	haste time.Duration
}

// beforeSeal follows ledgerclient.BeforeSeal.
func (pl *pool) beforeSeal(first int) route {
	if pl.w.Rush {
		return route{first: first}
	}
	return route{first: first, haste: sealPatience}
}

func ask[T any](pl *pool, first int, serve request[T], done func(T, error)) (cancel func()) {
	return askBy(pl, route{first: first}, serve, done)
}

func askBy[T any](pl *pool, by route, serve request[T], done func(T, error)) (cancel func()) {
	a := &asking[T]{pool: pl, route: by, serve: serve, done: done, pending: make([]bool, len(pl.peers)), suspect: make([]bool, len(pl.peers))}
	a.race = hedge.Race{Want: 1, LeastPause: leastPause, LongestPause: longestPause}
	order := pl.order(by.first)
	if by.insist && order[0] != by.first {
		pl.check(by.first)
		order = slices.Insert(slices.DeleteFunc(order, func(peer int) bool { return peer == by.first }), 0, by.first)
	}
	a.race.Enter(order...)
	a.alarm = alarm{in: pl.process, ring: func() { a.step() }}
	begin := func() {
		pl.listeners = append(pl.listeners, a.step)
		a.step()
	}
	if pl.sittingOut {
		pl.held = append(pl.held, begin)
	} else {
		begin()
	}
	return func() { a.over = true }
}

func (a *asking[T]) step() (goesOn bool) {
	if a.over {
		return false
	}
	w, now := a.w, a.w.time()
	probe := w.now >= a.probeAt
	if probe {
		a.probeAt = w.now + max((w.now-a.latest)/2, silence)
	}
	for peer, s := range a.peers {
		switch {
		case a.suspect[peer] && !s.suspect:
			a.race.Revive(peer)
			a.race.CountOn(peer, now.Add(hedgeAfter))
		case !a.pending[peer]:
		case s.suspect && !a.suspect[peer]:
			a.race.Late(peer)
		case probe && !s.suspect:
			a.check(peer)
		}
		a.suspect[peer] = s.suspect
	}
	a.race.Patience = hedgeAfter
	for peer, ok := a.race.Next(now); ok; peer, ok = a.race.Next(now) {
		a.attempt(peer)
	}
	a.alarm.set(a.probeAt - w.now)
	a.alarm.setAt(a.race.Wake(now))
	return true
}

func (a *asking[T]) attempt(peer int) {
	w := a.w
	if a.attempts > 0 && a.attempts%len(a.peers) == 0 {
		a.order(0)
	}
	a.attempts++
	a.pending[peer], a.latest, a.probeAt = true, w.now, w.now+silence
	if a.suspect[peer] {
		a.race.CountOn(peer, w.time().Add(max(silence, a.race.Pause(w.time()))))
	} else if a.attempts == 1 && a.haste > 0 {
		a.race.CountOn(peer, w.time().Add(a.haste))
	}
	pinned(a.pool, peer, a.serve, func(value T, err error) {
		a.pending[peer] = false
		switch {
		case a.over:
		case api.ReasonOf(err).Retryable():
			if !a.peers[peer].suspect {
				a.check(peer)
			}
			a.race.Failed(peer, w.time())
			a.step()
		case err != nil && a.agreeing > 1:
			a.weigh(peer, err)
		default:
			a.over = true
			a.done(value, err)
		}
	})
}

func (a *asking[T]) weigh(peer int, refusal error) {
	reason := api.ReasonOf(refusal)
	a.refusals = append(a.refusals, reason)
	a.race.Drop(peer)
	switch others := slices.DeleteFunc(slices.Clone(a.refusals), func(r api.Reason) bool { return r == reason }); {
	case len(a.refusals)-len(others) >= a.agreeing:
	case a.race.Left() == 0:
		refusal = errUnavailable
	default:
		a.step()
		return
	}
	var none T
	a.over = true
	a.done(none, refusal)
}

// agreed follows ledgerclient.Agreed.
func agreed[T any, K comparable](pl *pool, serve request[T], key func(T) K, done func(T, error)) {
	type opinion struct {
		key     K
		refusal api.Reason
	}
	var none T
	holders, answered, over := map[opinion][]int{}, map[int]bool{}, false
	end := func(value T, err error) {
		if !over {
			over = true
			done(value, err)
		}
	}
	most, quorum := 0, max(pl.w.genesis.Signers, 1)
	var askAgain func(peer int, pause time.Duration)
	ask := func(peer int, pause time.Duration) {
		pinned(pl, peer, serve, func(value T, err error) {
			o := opinion{refusal: api.ReasonOf(err)}
			if err == nil {
				o.key = key(value)
			}
			if !slices.Contains(holders[o], peer) && !o.refusal.Retryable() {
				holders[o] = append(holders[o], peer)
			}
			answered[peer], most = true, max(most, len(holders[o]))
			if most == quorum {
				end(value, err)
			} else if most+len(pl.peers)-len(answered) < quorum {
				end(none, errUnavailable)
			}
			askAgain(peer, pause)
		})
	}
	askAgain = func(peer int, pause time.Duration) {
		if over {
			return
		}
		pl.after(pause, func() {
			if !over && len(answered) >= quorum {
				ask(peer, 2*pause)
			} else {
				askAgain(peer, pause)
			}
		})
	}
	for peer := range pl.peers {
		ask(peer, askAgainAfter)
	}
	pl.after(30*time.Second, func() { end(none, errUnavailable) })
}
