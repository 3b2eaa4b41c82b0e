package shards_test

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// With no member at work, the pacer draws as slowly as on a network that is short of processors.
func TestARushOfRequestsFailsNobody(t *testing.T) {
	t.Parallel()
	const polls = 160
	config := bubble.Config{Operators: 14, Genesis: func(g *genesis.Genesis) {
		g.Edition, g.AwayAfterMs = genesis.FifthEdition, time.Hour.Milliseconds()
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		each(n.Operators, (*bubble.Node).Kill)
		spec := n.Spec(time.Hour)
		spec.Version = records.Version
		spec.Committee, spec.Threshold, spec.KeygenWindowMs = 14, 12, time.Hour.Milliseconds()
		// Every other request needs no quote, and leaves its version to the signing.
		whole := proto.CloneOf(spec)
		whole.Version, whole.Fee = 0, max(spec.Fee, 1000)
		var requests sync.WaitGroup
		for i := range polls {
			spec := []*api.JobSpec{spec, whole}[i%2]
			requests.Go(func() {
				if _, err := organising.New(n.Client).Request(n.Context(), n.Treasury, spec); err != nil {
					t.Error(err)
				}
			})
		}
		requests.Wait()
		n.AwaitStage(polls, api.Stage_STAGE_KEYGEN)

		jobs, patient := must(n.Ledger.ListJobs(n.Context(), &api.ListJobsRequest{Limit: 500})).Jobs, 0
		for _, job := range jobs {
			if job = n.AwaitStage(job.Id, api.Stage_STAGE_KEYGEN); job.Stage != api.Stage_STAGE_KEYGEN {
				t.Errorf("poll %d ended as %v", job.Id, job.Final)
			}
			if job.Spec().DrawWindowMs != 0 {
				patient++
			}
		}
		if len(jobs) != polls || patient == 0 || patient > polls-96 {
			t.Errorf("%d polls were paid for, and %d have a draw window", len(jobs), patient)
		}
	})
}
