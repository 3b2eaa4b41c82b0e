package shards_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// heldInEditionFour runs a network that awaits only the boxes of its second shard, of which one is too few.
func heldInEditionFour(t *testing.T, test func(*testing.T, *bubble.Network)) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Shards: 2, Stopped: true, Genesis: func(g *genesis.Genesis) { g.Edition = rules.FourthEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		running := slices.Concat(n.Replicas, n.Boxes[:4], n.Gateways, n.Operators)
		each(running, (*bubble.Node).Start)
		each(slices.Concat(n.Replicas, n.Boxes[:3], n.Gateways, n.Operators), (*bubble.Node).AwaitReady)
		time.Sleep(35 * time.Second) // an earlier edition waits no longer for boxes that are silent
		test(t, n)
	})
}

func beginEditionFive(t *testing.T, n *bubble.Network) {
	t.Helper()
	if edition := must(n.Ledger.Status(n.Context())).Edition; edition != rules.FourthEdition {
		t.Errorf("edition %d has begun without a quorum of one shard's boxes", edition)
	}
	n.Boxes[4].Start()
	n.Await(func(ctx context.Context) error {
		if status, err := n.Ledger.Status(ctx); status.GetEdition() < genesis.FifthEdition || status.FifthEditionLeaf == 0 {
			return errors.Join(errors.New("edition 5 has not begun"), err)
		}
		return nil
	})
}

func awaitRecord(n *bubble.Network, id uint64, holds func(*api.Job) bool) {
	n.Await(func(ctx context.Context) error {
		if response, err := n.Ledger.GetJob(ctx, &api.GetJobRequest{Id: id}); err != nil || !holds(response.Job) {
			return errors.Join(errors.New("the poll has not come so far"), err)
		}
		return nil
	})
}

func TestEditionFiveBeginsAtAnyStageOfAPoll(t *testing.T) {
	// A poll takes two dealings and two shares. The edition begins after so many of those.
	for name, asBlobs := range map[string]int{"between dealings": 1, "while it is open": 2, "between shares": 3} {
		t.Run(name, func(t *testing.T) {
			heldInEditionFour(t, func(t *testing.T, n *bubble.Network) {
				withOneMember := func(id uint64, until func(*api.Job) bool) {
					awaitRecord(n, id, until)
					beginEditionFive(t, n)
					each(n.Operators, (*bubble.Node).Start)
				}
				if asBlobs == 1 {
					each(n.Operators[1:], (*bubble.Node).Kill)
				}
				id := must(organising.New(n.Client).Request(n.Context(), n.Treasury, n.Spec(25*time.Second)))
				if asBlobs == 1 {
					withOneMember(id, func(job *api.Job) bool { return len(job.Dealings) == 1 })
				}
				p := vote(n.Open(id))
				if asBlobs == 2 {
					beginEditionFive(t, n)
				} else if asBlobs == 3 {
					each(n.Operators[1:], (*bubble.Node).Kill)
					withOneMember(id, func(job *api.Job) bool { return len(job.Shares) == 1 })
				}
				wantCounts(t, p.Result().Counts)
				wantAudited(t, n, id)
				if carried := piecesLogged(n, id); carried != 4-asBlobs {
					t.Errorf("the boxes carried %d pieces", carried)
				}
			})
		})
	}
}

// Some draws and some attested dealings are on their way at that moment.
func TestNoKeyIsLostAsEditionFiveBegins(t *testing.T) {
	heldInEditionFour(t, func(t *testing.T, n *bubble.Network) {
		const polls = 40
		var requests sync.WaitGroup
		for i := range polls {
			spec := n.Spec(time.Hour)
			requests.Go(func() {
				time.Sleep(time.Duration(i) * 200 * time.Millisecond)
				if _, err := organising.New(n.Client).Request(n.Context(), n.Treasury, spec); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		beginEditionFive(t, n)
		requests.Wait()
		for id := uint64(1); id <= polls; id++ {
			if job := n.AwaitStage(id, api.Stage_STAGE_VOTING); job.Keyed == nil {
				t.Errorf("poll %d ended as %v", id, job.Final)
			}
		}
		if first, last := piecesLogged(n, 1), piecesLogged(n, polls); first != 0 || last != 2 {
			t.Errorf("the boxes carried %d dealings of the first poll, and %d of the last", first, last)
		}
	})
}
