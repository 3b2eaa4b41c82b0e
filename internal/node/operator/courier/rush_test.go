package courier_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
)

// rushPolls need two shares each, and are just enough for the replicas to call a rush.
const rushPolls = load.RushShares/2 + 10

// rush has polls close together, and calls fault just before. It returns the longest
// time from a total to its result, and the copies of shares that members sent the replicas.
func (r *rig) rush(fault func()) (longest time.Duration, copies float64) {
	r.t.Helper()
	return r.rushIn(30*time.Second, fault)
}

func (r *rig) rushIn(untilClose time.Duration, fault func()) (longest time.Duration, copies float64) {
	r.t.Helper()
	spec := r.Spec(untilClose)
	spec.DecryptWindowMs = 2 * decryptWindow.Milliseconds()
	var opening sync.WaitGroup
	for range rushPolls {
		opening.Go(func() { must(organising.New(r.Client).Request(r.Context(), r.Treasury, spec)) })
	}
	opening.Wait()
	polls := make([]*bubble.Poll, rushPolls)
	for i := range polls {
		polls[i] = r.Open(uint64(i + 1))
		opening.Go(func() { must(polls[i].Vote(0, voting.Answer{2})) })
	}
	opening.Wait()
	time.Sleep(time.Until(polls[0].Closes) - time.Second)
	before := r.count("detours")
	fault()
	for _, p := range polls {
		job := r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		if job.Stage != api.Stage_STAGE_COMPLETE {
			r.t.Fatalf("poll %d ended as %v", p.ID, job.Final)
		}
		longest = max(longest, time.Duration(job.Final.TimeMs-job.Closed.TimeMs)*time.Millisecond)
	}
	return longest, r.count("detours") - before
}

// Boxes that are short of processors are as late with everything as these are.
func TestBoxesThatAreLateInARushDrawFewCopies(t *testing.T) {
	t.Parallel()
	play(t, 1, func(r *rig) {
		longest, copies := r.rush(func() {
			for _, box := range r.Boxes {
				box.Host.SetLag(1700 * time.Millisecond)
			}
		})
		if copies > rushPolls/2 {
			r.t.Errorf("members sent the replicas %v copies of the shares of %d polls, which took up to %v", copies, rushPolls, longest)
		}
	})
}

// withholdings are ways in which shares get no further than the boxes.
var withholdings = map[string]func(*rig){
	"said to be taken": func(r *rig) {
		r.pose(&falseBox{carry: func(_ context.Context, s *connect.ServerStream[api.CarryResponse]) error {
			return s.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN})
		}})
		for conn, address := range r.open.Range {
			if to, _ := r.detours.Load(address); to != address {
				conn.(net.Conn).Close()
			}
		}
	},
	"out of reach": func(r *rig) {
		for _, member := range r.Operators {
			member.Host.Shun(r.Boxes[0].Host, r.Boxes[1].Host, r.Boxes[2].Host)
		}
	},
}

// Each member has a share to give for every poll, and the promise is to members that are live for 5 s.
func TestWorkThatIsWithheldInARushGetsThrough(t *testing.T) {
	for name, fault := range withholdings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 1, func(r *rig) {
				longest, copies := r.rush(func() { fault(r) })
				if longest >= 5*time.Second || copies < rushPolls {
					r.t.Errorf("a poll took %v, and members sent the replicas %v copies", longest, copies)
				}
			})
		})
	}
}
