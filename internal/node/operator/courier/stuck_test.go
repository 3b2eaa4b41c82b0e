package courier_test

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
)

// behindStuckPolls closes a poll just after a rush of others that lack a member, and so stay open.
// Its two live members are far from the replicas. It calls fault before that close, and returns the poll's last record.
func (r *rig) behindStuckPolls(fault func(*rig)) *api.Job {
	const stuckPolls, later = load.RushShares/3 + 1, 8 * time.Second
	spec := r.Spec(30 * time.Second)
	spec.DecryptWindowMs = decryptWindow.Milliseconds() / 2
	stuck := proto.CloneOf(spec)
	stuck.Threshold, stuck.DecryptWindowMs = 3, spec.DecryptWindowMs+later.Milliseconds()-1
	spec.ClosesMs += later.Milliseconds()
	var opening sync.WaitGroup
	for range stuckPolls {
		opening.Go(func() { must(organising.New(r.Client).Request(r.Context(), r.Treasury, stuck)) })
	}
	opening.Wait()
	p := r.Request(spec)
	for id := uint64(1); id <= p.ID; id++ {
		poll := r.Open(id)
		opening.Go(func() { must(poll.Vote(0, voting.Answer{2})) })
	}
	opening.Wait()
	r.Operators[2].Kill()
	for _, member := range r.Operators {
		member.Host.SetLag(300 * time.Millisecond)
	}
	time.Sleep(time.Until(p.Closes) - time.Second)
	fault(r)
	return r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
}

func TestPollsThatAreStuckKeepNoWithheldShareFromTheReplicas(t *testing.T) {
	for name, fault := range withholdings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 1, func(r *rig) {
				if job := r.behindStuckPolls(fault); job.Stage != api.Stage_STAGE_COMPLETE {
					r.t.Errorf("the poll ended as %v", job.Final)
				}
			})
		})
	}
}

// The limit is twice what is promised, since these members are far away.
func TestAWithheldShareDoesNotWaitBehindPollsThatAreStuck(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		job := r.behindStuckPolls(withholdings["said to be taken"])
		if took := time.Duration(job.Final.TimeMs-job.Closed.TimeMs) * time.Millisecond; took >= 10*time.Second {
			r.t.Errorf("the poll took %v", took)
		}
	})
}
