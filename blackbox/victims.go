//go:build linux

package main

import (
	"encoding/hex"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// A fault is named HOW-WHOM.
var whom = map[string]func(*strike) []*node{
	"leader":    func(s *strike) []*node { return s.leaderFirst()[:1] },
	"follower":  func(s *strike) []*node { return s.leaderFirst()[1:2] },
	"spare":     func(s *strike) []*node { return s.leaderFirst()[:len(s.replicas())-s.roster().Signers] }, // as many replicas as may be down
	"followers": func(s *strike) []*node { return s.leaderFirst()[1:][:len(s.replicas())-s.roster().Signers] },
	"minority":  func(s *strike) []*node { return s.leaderFirst()[:(len(s.replicas())-1)/2] },
	"majority":  func(s *strike) []*node { return s.leaderFirst()[:len(s.replicas())/2+1] },
	"ledger":    (*strike).leaderFirst,
	"gateway":   func(s *strike) []*node { return s.gateways[int(s.target.ID)%len(s.gateways):][:1] }, // the target's first choice
	"gateways":  func(s *strike) []*node { return s.gateways },
	"member":    func(s *strike) []*node { return s.members(1) },
	"three":     func(s *strike) []*node { return s.members(3) },
	"spares":    func(s *strike) []*node { return s.members(s.target.N - s.target.T) },
	"toomany":   func(s *strike) []*node { return s.members(s.target.N - s.target.T + 1) },
	"committee": func(s *strike) []*node { return s.members(s.target.N) },
	"combiner":  (*strike).combiner,
	"operators": func(s *strike) []*node { return s.operators },
	"box":       func(s *strike) []*node { return s.boxesOf(1) },
	"boxes":     func(s *strike) []*node { return s.boxesOf(s.roster().Signers - 1) }, // as many as may lose their disks
	"shard":     func(s *strike) []*node { return s.boxesOf(len(s.replicas())) },
	"home":      func(s *strike) []*node { return s.homeOf(s.job()) },
	"shares":    (*strike).carrierOfShares,
	"dealings":  (*strike).carrierOfDealings,
	"whale":     func(s *strike) []*node { return s.operators[:1] },
	"all":       func(s *strike) []*node { return s.all },
}

func (s *strike) leaderFirst() []*node {
	seated := s.replicas()
	order := slices.Clone(seated)
	s.record(func() { s.rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] }) })
	for _, n := range order {
		var status api.GetStatusResponse
		call(n, "GetStatus", 100, &api.GetStatusRequest{}, &status)
		if status.Leader > 0 && int(status.Leader) <= len(seated) {
			at := slices.Index(order, seated[status.Leader-1])
			order[0], order[at] = order[at], order[0]
			break
		}
	}
	return order
}

func (s *strike) job() *api.Job {
	var r api.GetJobResponse
	if s.target.ID != 0 {
		s.persist("GetJob", 300, &api.GetJobRequest{Id: uint64(s.target.ID)}, &r)
	}
	return r.Job
}

func (s *strike) member(job *api.Job, seat int) *node {
	return s.node(s.Operators[hex.EncodeToString(job.Drawn.Committee[seat].Operator)])
}

// members prefers, every other time, those who have set anchors, since they go first at the close.
func (s *strike) members(count int) (nodes []*node) {
	job := s.job()
	if job.GetDrawn() == nil {
		return nil
	}
	order := s.rng.Perm(s.target.N)
	if s.rng.IntN(2) == 0 {
		for i, anchor := range job.Anchors {
			at := slices.Index(order, int(anchor.Member-1))
			order[i], order[at] = order[at], order[i]
		}
	}
	for _, seat := range order[:count] {
		nodes = append(nodes, s.member(job, seat))
	}
	return nodes
}

// combiner pauses so many members at the seal that the last share cannot come, waits for the first, and lets them go on once its author is struck.
func (s *strike) combiner() []*node {
	slow := slices.DeleteFunc(s.members(s.target.N-s.target.T+1), func(n *node) bool { return n.busy.Swap(true) })
	sleepUntil(s.Close - 5)
	var resumes []func()
	for _, n := range slow {
		resumes = append(resumes, n.pause())
	}
	wake := func() {
		for i, resume := range resumes {
			resume()
			slow[i].busy.Store(false)
		}
	}
	for until := now() + 1500; now() < until; nap(20) {
		if job := s.job(); len(job.GetShares()) > 0 {
			go func() { nap(100); wake() }()
			return []*node{s.member(job, int(job.Shares[0].Member-1))}
		}
	}
	wake() // voters were still awaited, so there was no seal
	for until := now() + 3000; now() < until; nap(2) {
		if job := s.job(); len(job.GetShares()) > 0 && job.Final == nil {
			return []*node{s.member(job, int(job.Shares[0].Member-1))}
		}
	}
	return nil
}
