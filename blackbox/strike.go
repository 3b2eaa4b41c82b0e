//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// A strike is one fault, aimed at the instant when its target poll closes.
type strike struct {
	*world
	*Strike
	rng    *rand.Rand
	target *Poll
	hold   int64
	once   sync.Once // for what all its victims share
	change *change
}

func (w *world) newStrike(name string, closes int64, target *Poll, hold int64, rng *rand.Rand) *strike {
	s := &strike{world: w, Strike: &Strike{Name: name, Close: closes}, rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), target: target, hold: hold}
	w.record(func() { w.Strikes = append(w.Strikes, s.Strike) })
	return s
}

func (s *strike) run(verb, victims string, at int64) {
	if slices.Contains(handoverVerbs, verb) {
		at -= ceremonyTime
	}
	sleepUntil(at - 150)
	nodes := whom[victims](s)
	if len(nodes) == 0 {
		return
	}
	// One fault at a time among the replicas, and one among the gateways.
	alone := verb != "starve" && verb != "flaky"
	if lock := s.locks[nodes[0].role]; lock != nil && alone {
		if !lock.TryLock() {
			return
		}
		defer lock.Unlock()
	}
	s.land(verb, nodes, at, alone)
}

func (s *strike) land(verb string, nodes []*node, at int64, alone bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.left.Load() || n.unseated.Load() || (alone && n.busy.Swap(true)) })
	sleepUntil(at)
	at = now()
	s.record(func() {
		s.From, s.To, s.Landed = at, at+s.hold, len(nodes) > 0
		for _, n := range nodes {
			s.Nodes = append(s.Nodes, n.name)
		}
	})
	each(nodes, 999, func(n *node) {
		if alone {
			defer n.busy.Store(false)
		}
		if *doomed { // to refuse to start is one right answer
			n.mayExit.Store(true)
		}
		heal := how[verb](s, n)
		sleepUntil(at + s.hold)
		heal()
		if verb == "manifest" {
			nap(7000) // a replica takes 5 s to see that nobody signs with it
		}
		if n.role == "ledger" && alone && !*doomed && ready([]*node{n}, 30_000) != nil {
			s.alarm("P36: %s is not ready 30 s after %s%s: %s %s", n.name, s.Name, s.Detail, n.readyz(), n.lastWords())
			wipe(s, n)() // the runbook's cure
			nap(7000)
			if ready([]*node{n}, 13_000) != nil {
				s.alarm("P36: nor is %s ready once its data folder has been deleted: %s %s", n.name, n.readyz(), n.lastWords())
			}
		}
	})
}
