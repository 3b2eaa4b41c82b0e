package bubble_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestARankedPollOpensWithinItsRetentionAndAfter(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Genesis: func(g *genesis.Genesis) {
		g.Profile = "standard" // a toy ballot has no room for a ranking
		g.Edition, g.AllowWidePolls, g.RetentionMs = genesis.BoxEdition, true, time.Minute.Milliseconds()
	}}
	const none = question.NoAnswer
	places := []voting.Answer{{1, 2, 3}, {none, 1, none}, {2, none, 1}, {1, 2, 3}}
	want := []observing.Preferences{{0, 1, 2}, {0, 1, 2}, {1}, {2, 0}}
	details := &api.Details{Options: []*api.Details_Option{{Question: 1, Option: 2, Description: strings.Repeat("é", 2000), Link: "https://example.org/c"}}}
	for name, voters := range map[string]uint32{"narrow": 100, "wide": 700} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				spec := n.Spec(20 * time.Second)
				spec.Version, spec.MaxVoters, spec.MaxWeight, spec.Unweighted = records.Version, voters, uint64(voters), true
				spec.Questions = append(spec.Questions, &api.Question{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1})
				attached, err := organising.Describe(spec, details)
				if err != nil {
					t.Fatal(err)
				}
				id, err := organising.New(n.Client).RequestWithDetails(n.Context(), n.Treasury, spec, attached)
				if err != nil {
					t.Fatal(err)
				}
				poll := n.Open(id)
				if got, err := n.Client.Details(n.Context(), poll.Job); err != nil || !proto.Equal(got, details) {
					t.Errorf("the details are %v, %v", got, err)
				}
				var sending sync.WaitGroup
				for serial, ranking := range places {
					sending.Go(func() {
						if _, err := poll.Vote(uint32(serial), voting.Answer{serial % 2}, ranking); err != nil {
							t.Errorf("voter %d: %v", serial, err)
						}
					})
				}
				sending.Wait()
				fresh := poll.Result()
				if inRecord := len(fresh.Job.Final.Counts) > 0; inRecord != (name == "narrow") {
					t.Errorf("the record has the counts %v", fresh.Job.Final.Counts)
				}
				if report, err := audit.Live(n.Context(), n.Client, id, audit.Options{}); err != nil || !report.Established || !slices.Equal(report.Counts, fresh.Counts) {
					t.Errorf("the audit gave %+v, %v", report, err)
				}

				time.Sleep(2 * time.Minute)
				old, err := observing.New(n.Client).Result(n.Context(), id)
				if err != nil || !old.Unproved {
					t.Fatalf("after the retention the result is %+v, %v", old, err)
				}
				for _, result := range []*observing.Result{fresh, old} {
					got := slices.SortedFunc(slices.Values(slices.Concat(result.Precincts...)), slices.Compare)
					if !slices.Equal(result.Counts, []uint64{2, 2, 0}) || !slices.EqualFunc(got, want, slices.Equal) {
						t.Errorf("the counts are %v, and the rankings %v", result.Counts, got)
					}
				}
			})
		})
	}
}
