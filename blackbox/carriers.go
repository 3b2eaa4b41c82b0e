//go:build linux

package main

import (
	"math/bits"

	"github.com/quorumglass/quorumglass/api"
)

// From edition 5 a poll's dealings and shares go first to one box, its home. These faults strike it while they are on their way.

// homeOf returns the node that has a poll's home box.
func (s *strike) homeOf(job *api.Job) []*node {
	if job == nil {
		return nil
	}
	boxes := s.shard(int(job.Requested.Shard))
	home, _ := bits.Mul64(job.Id*0x9e3779b97f4a7c15, uint64(len(boxes))) // the first of boxclient.Carriers, which this check may not import
	return boxes[home:][:1]
}

// carrierOfShares waits for the target's total.
func (s *strike) carrierOfShares() []*node {
	return s.homeOf(s.awaitStage(s.target, api.Stage_STAGE_DECRYPTING, s.Close, 15))
}

// carrierOfDealings waits for the draw of the poll that is requested about the target's close.
func (s *strike) carrierOfDealings() []*node {
	for _, p := range s.Polls {
		if p.Kind == keyedInFault && p.Close == s.Close+period.Milliseconds() {
			return s.homeOf(s.awaitStage(p, api.Stage_STAGE_KEYGEN, s.Close-300, 60))
		}
	}
	return nil
}

// awaitStage returns a poll's record at a random moment soon after it has reached a stage, or nil if it does not within 5 s.
func (s *strike) awaitStage(p *Poll, stage api.Stage, from, within int64) *api.Job {
	for sleepUntil(from); now() < from+5000; nap(5) {
		var id int64
		var r api.GetJobResponse
		if s.record(func() { id = p.ID }); id != 0 {
			call(anyOf(s.replicas()...), "GetJob", 100, &api.GetJobRequest{Id: uint64(id)}, &r)
		}
		if r.Job.GetStage() >= stage {
			nap(s.rng.Int64N(within))
			return r.Job
		}
	}
	return nil
}
