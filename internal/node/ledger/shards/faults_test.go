package shards_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func each(nodes []*bubble.Node, do func(*bubble.Node)) {
	for _, node := range nodes {
		do(node)
	}
}

func hostsOf(nodes []*bubble.Node) (hosts []*memnet.Host) {
	each(nodes, func(node *bubble.Node) { hosts = append(hosts, node.Host) })
	return hosts
}

// apart describes a network in edition 5, with the boxes of its shards apart.
func apart(replicas, shards int) bubble.Config {
	return bubble.Config{Replicas: replicas, Shards: shards, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.FifthEdition }}
}

func vote(p *bubble.Poll) *bubble.Poll {
	for serial, option := range []int{0, 2, 2} {
		must(p.Vote(uint32(serial), voting.Answer{option}))
	}
	return p
}

func wantCounts(t *testing.T, counts []uint64) {
	t.Helper()
	if len(counts) < 3 || !slices.Equal(counts[:3], []uint64{1, 0, 2}) {
		t.Errorf("the counts are %v", counts)
	}
}

func wantAudited(t *testing.T, n *bubble.Network, id uint64) {
	t.Helper()
	if report, err := audit.Live(n.Context(), n.Client, id, audit.Options{}); err != nil || !report.Established {
		t.Errorf("the audit of poll %d gave %+v, %v", id, report, err)
	}
}

// A fillable disk has no room once it is told so.
type fillable struct {
	vfs.FS
	full *atomic.Bool
}

func (d fillable) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// awaitingWork returns a poll that has just begun to await dealings or shares, of members who have been stopped.
func awaitingWork(n *bubble.Network, stage api.Stage) uint64 {
	spec := n.Spec(12 * time.Second)
	spec.KeygenWindowMs, spec.DecryptWindowMs = 10_000, 15_000
	var id uint64
	if stage == api.Stage_STAGE_KEYGEN {
		each(n.Operators, (*bubble.Node).Kill)
		id = must(organising.New(n.Client).Request(n.Context(), n.Treasury, spec))
	} else {
		p := vote(n.Request(spec))
		time.Sleep(time.Until(p.Closes) - time.Second)
		each(n.Operators, (*bubble.Node).Kill)
		id = p.ID
	}
	n.AwaitStage(id, stage)
	return id
}

func TestMembersAreNamedOnlyIfTheirShardServed(t *testing.T) {
	faults := map[string]func(n *bubble.Network, full *atomic.Bool){
		"dead":    func(n *bubble.Network, _ *atomic.Bool) { each(n.Boxes[1:], (*bubble.Node).Kill) },
		"cut off": func(n *bubble.Network, _ *atomic.Bool) { n.Net.Cut(hostsOf(n.Boxes)...) },
		"full": func(_ *bubble.Network, full *atomic.Bool) {
			full.Store(true)
			time.Sleep(2 * time.Second) // for the boxes to notice
		},
		"well": nil,
	}
	for name, fault := range faults {
		for _, stage := range []api.Stage{api.Stage_STAGE_KEYGEN, api.Stage_STAGE_DECRYPTING} {
			t.Run(name+" in "+stage.Name(), func(t *testing.T) {
				t.Parallel()
				var full atomic.Bool
				config := apart(3, 1)
				config.Box = func(_ *bubble.Node, cfg *box.Config) { cfg.Disk = fillable{vfs.Default, &full} }
				bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
					id := awaitingWork(n, stage)
					if fault != nil {
						fault(n, &full)
						each(n.Operators, (*bubble.Node).Start)
					}
					final := n.AwaitStage(id, api.Stage_STAGE_FAILED).Final
					missed := slices.ContainsFunc(must(n.Ledger.ListOperators(n.Context(), new(api.ListOperatorsRequest))).Operators,
						func(op *api.Operator) bool { return op.Misses > 0 })
					excused := final.Failure == api.Failure_FAILURE_LEDGER_UNAVAILABLE && len(final.Absent) == 0 && !missed
					named := final.Failure != api.Failure_FAILURE_LEDGER_UNAVAILABLE && len(final.Absent) == len(n.Operators)
					if (fault != nil && !excused) || (fault == nil && !named) {
						t.Errorf("the poll ended as %v, and some member has a miss: %v", final, missed)
					}
				})
			})
		}
	}
}

func TestMembersThatReachOnlyTheLedgerDoTheirWork(t *testing.T) {
	t.Parallel()
	bubble.Run(t, apart(3, 1), func(t *testing.T, n *bubble.Network) {
		each(n.Operators, func(node *bubble.Node) { node.Host.Shun(hostsOf(n.Boxes)...) })
		n.Boxes[0].Kill()
		p := vote(n.Request(n.Spec(20 * time.Second)))
		wantCounts(t, p.Result().Counts)
		wantAudited(t, n, p.ID)
		if pieces := piecesLogged(n, p.ID); pieces != 4 {
			t.Errorf("the boxes carried %d pieces", pieces)
		}
	})
}

func piecesLogged(n *bubble.Network, job uint64) (pieces int) {
	for _, leaf := range must(n.Ledger.GetLeaves(n.Context(), &api.GetLeavesRequest{Limit: 1000})).Proof.Leaves {
		event := new(api.Event)
		must(0, proto.Unmarshal(leaf.Data, event))
		for _, piece := range event.GetWorked().GetPieces() {
			if piece.Job == job {
				pieces++
			}
		}
	}
	return pieces
}

func TestWhatMustLastOutlivesAClosedShard(t *testing.T) {
	t.Parallel()
	config := apart(3, 1)
	config.Genesis = func(g *genesis.Genesis) {
		g.Profile = "standard" // a toy poll cannot be wide
		g.Edition, g.AllowWidePolls, g.RetentionMs = genesis.FifthEdition, true, time.Minute.Milliseconds()
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(20 * time.Second)
		spec.LockKey = organising.AskForLock(true)
		locked := vote(n.Request(spec))
		spec = n.Spec(20 * time.Second)
		spec.Version, spec.MaxVoters, spec.MaxWeight, spec.Unweighted = records.Version, 700, 700, true
		spec.Questions = append(spec.Questions, &api.Question{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1})
		wide := n.Request(spec)
		for serial, option := range []int{0, 2, 2} {
			must(wide.Vote(uint32(serial), voting.Answer{option}, voting.Answer{1, 2, 3}))
		}
		n.AwaitStage(locked.ID, api.Stage_STAGE_COMPLETE)
		dealing := &api.GetBlobsRequest{Hashes: [][]byte{wide.Result().Job.Keyed.Dealings[0].Hash}}
		must(n.Ledger.GetBlobs(n.Context(), dealing))

		settings := n.Genesis.Settings
		settings.Shards = append(slices.Clone(settings.Shards), genesis.Shard{})
		settings.Shards[0].Closed = true
		n.Amend(1, settings)
		n.Await(func(ctx context.Context) error {
			if _, err := n.Ledger.GetBlobs(ctx, dealing); api.ReasonOf(err) != api.Reason_REASON_GONE {
				return errors.Join(errors.New("the retention has not ended"), err)
			}
			return nil
		})
		each(n.Boxes, (*bubble.Node).Kill)
		time.Sleep(40 * time.Second) // so that no cache has any of it

		wantCounts(t, must(observing.New(n.Client).Result(n.Context(), wide.ID)).Counts)
		job := must(n.Client.Job(n.Context(), locked.ID))
		release := must(observing.New(n.Client).OpenLock(n.Context(), n.Treasury, job))
		must(0, organising.New(n.Client).Unlock(n.Context(), n.Treasury, job.Id, release))
		wantCounts(t, must(observing.New(n.Client).Result(n.Context(), locked.ID)).Counts)
	})
}
