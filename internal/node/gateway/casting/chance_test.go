package casting_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

var closes = flag.Int("closes", 3, "how many seeds each test of random faults plays")

// A fault strikes some nodes, and is over once they are healed and started.
type fault struct {
	name   string
	strike func(*bubble.Node)
	nodes  []*bubble.Node
}

func (r *rig) drawFault(dice *rand.Rand, mayWipe bool) fault {
	one := func(nodes []*bubble.Node) []*bubble.Node { return nodes[dice.IntN(len(nodes)):][:1] }
	keepers := slices.Concat(r.Replicas, r.Boxes)
	victims := [][]*bubble.Node{one(keepers), one(r.Gateways), r.Replicas[1:], keepers[len(keepers)-2:], keepers, r.Nodes()}
	switch nodes := victims[dice.IntN(len(victims))]; {
	case mayWipe && dice.IntN(4) == 0:
		return fault{"wipe", (*bubble.Node).Wipe, one(keepers)}
	case dice.IntN(2) == 0:
		return fault{"cut", (*bubble.Node).Cut, nodes}
	default:
		return fault{"kill", (*bubble.Node).Kill, nodes}
	}
}

func between(dice *rand.Rand, from, to time.Duration) time.Duration {
	return from + time.Duration(dice.Int64N(int64(to-from)))
}

// strikeTwice begins two faults in the last 3 s before a close, or just after it, and returns their nodes.
func (p *poll) strikeTwice(dice *rand.Rand, all *sync.WaitGroup) map[*bubble.Node]bool {
	struck := map[*bubble.Node]bool{}
	for round := range 2 {
		f, from, lasts := p.r.drawFault(dice, round == 0), between(dice, -3*time.Second, time.Second/2), between(dice, 0, time.Second<<dice.IntN(7))
		for _, node := range f.nodes {
			if !struck[node] {
				struck[node] = true
				p.r.t.Logf("%s %s at %v for %v", f.name, node.Name, from, lasts)
				all.Go(func() {
					p.at(from)
					f.strike(node)
					p.at(from + lasts)
					node.Heal()
					node.Start()
				})
			}
		}
	}
	return struck
}

// mayLose reports whether docs/promises.md lets a poll lose a voter who has a ticket: every gateway
// was under a fault later than 3 s before the close, and the seal warns.
func (r *rig) mayLose(struck map[*bubble.Node]bool, job *api.Job) bool {
	aGatewayLasted := slices.ContainsFunc(r.Gateways, func(node *bubble.Node) bool { return !struck[node] })
	return !aGatewayLasted && len(job.Sealed.GetTroubles()) > 0
}

// Real voters cast around a close while two faults strike, each for less than the poll can wait.
func TestRandomFaultsAtTheClose(t *testing.T) {
	for seed := range uint64(*closes) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, bubble.Config{Shards: int(seed % 2)}, func(r *rig) { r.playClose(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (r *rig) playClose(dice *rand.Rand) {
	p := r.poll(2*open, func(s *api.JobSpec) { s.DecryptWindowMs *= 3 })
	r.cast(0, p.ballot(99)).receipt()

	var all sync.WaitGroup
	var voters [16]struct {
		began    time.Duration
		ticketed bool
		err      error
	}
	for serial := range uint32(len(voters)) {
		v, c, data := &voters[serial], r.NewClient(), p.ballot(serial)
		v.began = between(dice, -4*time.Second, time.Second)
		must(voting.New(c).Open(r.Context(), p.ID))
		ctx := voting.WithCastTrace(r.Context(), voting.CastTrace{GaveTicket: func(string) { v.ticketed = true }})
		all.Go(func() {
			p.at(v.began)
			_, v.err = voting.New(c).Cast(ctx, data)
		})
	}
	struck := p.strikeTwice(dice, &all)
	all.Wait()

	job, receipts := r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE), uint64(1)
	for serial, v := range voters {
		switch reason := api.ReasonOf(v.err); {
		case v.err == nil && v.began > prompt:
			r.t.Errorf("voter %d was counted, though %v late", serial, v.began)
		case v.err == nil:
			receipts++
		case reason != api.Reason_REASON_TOO_LATE && reason != api.Reason_REASON_NOT_COUNTED:
			r.t.Errorf("voter %d was told %v", serial, v.err)
		case v.ticketed && !r.mayLose(struck, job):
			r.t.Errorf("voter %d, who began at %v, had a ticket and is lost; the seal warns of %v", serial, v.began, job.Sealed.GetTroubles())
		}
	}
	if !slices.Equal(job.Final.GetCounts(), []uint64{0, receipts, 0}) {
		r.t.Errorf("%d voters have receipts, and the poll ended with %v, %v", receipts, job.Final.GetCounts(), job.Final.GetFailure())
	}
}
