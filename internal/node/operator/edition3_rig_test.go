package operator_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A rig is a whole network of edition 3, on simulated time.
type rig struct {
	*bubble.Network
	t *testing.T
	// metrics has each operator's registry, since its last start.
	metrics sync.Map
	// ledgers, if set, is where operators that start look for the replicas.
	ledgers []string
}

func inEdition3(t *testing.T, config bubble.Config, epoch time.Duration, test func(*testing.T, *rig)) {
	t.Parallel()
	r := new(rig)
	config.RoundTrip = 20 * time.Millisecond
	config.Genesis = func(g *genesis.Genesis) { g.Edition = genesis.BoxEdition }
	config.Operator = func(node *bubble.Node, c *operator.Config) {
		c.Epoch, c.Ledgers = epoch, r.ledgers
		r.metrics.Store(node, c.Metrics)
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r.t, r.Network = t, n
		test(t, r)
	})
}

func surely[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *rig) until(what string, done func() bool) {
	r.t.Helper()
	r.Await(func(context.Context) error {
		if !done() {
			return fmt.Errorf("still waiting until %s", what)
		}
		return nil
	})
}

// did counts the computations of one kind that some operators have made.
func (r *rig) did(kind string, nodes ...*bubble.Node) (count uint64) {
	for _, node := range nodes {
		registry, _ := r.metrics.Load(node)
		for _, family := range surely(registry.(*prometheus.Registry).Gather()) {
			for _, metric := range family.Metric {
				if family.GetName() == "quorumglass_operator_work_seconds" && metric.Label[0].GetValue() == kind {
					count += metric.Histogram.GetSampleCount()
				}
			}
		}
	}
	return count
}

// holding counts the operators whose keys folders have a file.
func (r *rig) holding(name string) int {
	return len(surely(filepath.Glob(filepath.Join(r.Dir, "operator-*", "keys", name))))
}

func (r *rig) awaitOpenings(p *bubble.Poll, count int) {
	r.t.Helper()
	r.until(fmt.Sprint(count, " members hold an opening"), func() bool { return r.holding(fmt.Sprintf("poll-%d.key", p.ID)) == count })
}

func (r *rig) job(p *bubble.Poll) *api.Job {
	return surely(r.Ledger.GetJob(r.Context(), &api.GetJobRequest{Id: p.ID})).Job
}

func (r *rig) request(closesIn time.Duration, edit func(*api.JobSpec)) *bubble.Poll {
	spec := r.Spec(closesIn)
	spec.Version = records.Version
	if edit != nil {
		edit(spec)
	}
	return r.Open(surely(r.Ledger.Write(r.Context(), r.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)).Job)
}

// A vote is one voter's group and choice.
type vote struct {
	cell   uint32
	option int
}

// cast has voters 0, 1… vote.
func (r *rig) cast(p *bubble.Poll, votes ...vote) {
	for serial, v := range votes {
		surely(p.VoteWith(organising.New(r.Client).IssueInGroup(r.Treasury, p.ID, uint32(serial), 1, v.cell), voting.Answer{v.option}))
	}
}

// voted returns a poll whose result should be 1, 0, 2.
func (r *rig) voted(closesIn time.Duration, edit func(*api.JobSpec)) *bubble.Poll {
	p := r.request(closesIn, edit)
	r.cast(p, vote{option: 2}, vote{option: 0}, vote{option: 2})
	return p
}

func (r *rig) wantCounted(result *observing.Result) {
	r.t.Helper()
	if !slices.Equal(result.Counts, []uint64{1, 0, 2}) || result.Unproved {
		r.t.Fatalf("the counts are %v; unproved: %v", result.Counts, result.Unproved)
	}
}
