package holder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func count(nodes []*bubble.Node, metric string) (sum int) {
	for _, node := range nodes {
		sum += int(node.Metric("quorumglass_" + metric))
	}
	return sum
}

// Real boxes restart between the keys and the close, inside the replicas or apart.
func TestBoxesThatHaveRestartedCheckEveryKindOfShare(t *testing.T) {
	for shards := range 2 {
		t.Run(fmt.Sprint(shards, " apart"), func(t *testing.T) {
			t.Parallel()
			config := bubble.Config{Replicas: 3, Shards: shards, Genesis: func(g *genesis.Genesis) {
				g.Edition, g.Profile, g.AllowWidePolls = genesis.FifthEdition, "standard", true // a toy ballot has no room for a ranking
			}}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				plain, locked, wide := n.Spec(30*time.Second), n.Spec(30*time.Second), n.Spec(30*time.Second)
				locked.LockKey = organising.AskForLock(true)
				wide.Version, wide.MaxVoters, wide.MaxWeight, wide.Unweighted = records.Version, 700, 700, true
				wide.Questions = append(wide.Questions, &api.Question{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1})
				var polls []*bubble.Poll
				for _, spec := range []*api.JobSpec{plain, locked, wide} {
					poll := n.Request(spec)
					if _, err := poll.Vote(0, []voting.Answer{{1}, {1, 2, 3}}[:len(spec.Questions)]...); err != nil {
						t.Fatal(err)
					}
					polls = append(polls, poll)
				}
				boxes := n.Boxes
				if shards == 0 {
					boxes = n.Replicas
				}
				if reads := count(boxes, "box_work_ledger_reads_total"); reads >= len(polls)*len(boxes) {
					t.Errorf("three keys took %d reads of the replicas, though they have the same members", reads)
				}
				for _, node := range boxes {
					node.Restart()
					node.AwaitReady()
				}

				for _, poll := range polls {
					n.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE)
					result, err := observing.New(n.Client).ResultFor(n.Context(), n.Treasury, poll.ID)
					if err != nil || !slices.Equal(result.Counts[:3], []uint64{0, 1, 0}) {
						t.Fatalf("poll %d has the result %+v, %v", poll.ID, result, err)
					}
				}
				if checked := count(boxes, "box_shares_checked_total"); checked < 2*2*len(polls) {
					t.Errorf("the boxes checked only %d shares", checked)
				}
				if detours := count(n.Operators, "operator_detours_total"); detours > 0 {
					t.Errorf("members had to go through a replica %d times", detours)
				}
				if report, err := audit.Live(n.Context(), n.Client, polls[0].ID, audit.Options{}); err != nil || !report.Established {
					t.Errorf("the audit gave %+v, %v", report, err)
				}
			})
		})
	}
}
