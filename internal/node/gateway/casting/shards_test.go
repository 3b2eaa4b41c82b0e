package casting_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func inEdition(edition uint32) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) { g.Edition = edition }
}

// The shard has never had a poll or a ballot, so only the gateways' own probes can show it.
func TestNoPollIsSoldIntoAShardThatIsOut(t *testing.T) {
	for name, fault := range map[string]func(*bubble.Node){"killed": (*bubble.Node).Kill, "cut off": (*bubble.Node).Cut} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{Shards: 2, Genesis: inEdition(genesis.FifthEdition)}, func(r *rig) {
				sold := func() (toShard [2]int) {
					for range 3 {
						p := r.poll(time.Minute)
						must(p.Vote(0, voting.Answer{0}))
						toShard[p.Job.Requested.Shard]++
					}
					return toShard
				}
				fault(r.Boxes[0])
				fault(r.Boxes[1])
				time.Sleep(3 * intake.W)
				if got := sold(); got[0] > 0 {
					r.t.Errorf("with the first shard out, the shards got %v polls", got)
				}
				r.Boxes[0].Heal()
				r.Boxes[0].Start()
				r.Boxes[0].AwaitReady()
				time.Sleep(2 * intake.W)
				if got := sold(); got[1] > 0 {
					r.t.Errorf("with Q of its boxes back, the shards got %v polls", got)
				}
			})
		})
	}
}

// The only box is inside the replica, so the gateways lose both together.
func TestAPollIsSoldAsSoonAsTheKeepersAreBack(t *testing.T) {
	for outage := 4 * time.Second; outage < 12*time.Second; outage += 900 * time.Millisecond {
		bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
			time.Sleep(time.Second)
			n.Replicas[0].Cut()
			time.Sleep(outage)
			n.Replicas[0].Heal()
			for range 10 {
				if _, err := organising.New(n.Client).Quote(n.Context(), n.Spec(time.Hour)); err != nil {
					t.Fatalf("after an outage of %v: %v", outage, err)
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}

// Before edition 5 the rules would refuse every beat that named the crowd, and the gateways would seem absent.
func TestBeatsNameACrowdOnceTheEditionHasBegun(t *testing.T) {
	const voters = 60
	for _, edition := range []uint32{genesis.ServiceEdition, genesis.FifthEdition} {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			narrow := func(_ *bubble.Node, c *gateway.Config) { c.Line = 1 }
			run(t, bubble.Config{Genesis: inEdition(edition), Gateway: narrow, Stopped: true}, func(r *rig) {
				r.startWithoutUpgrading()
				p := r.poll(open, func(spec *api.JobSpec) { spec.MaxVoters = 5000 })
				p.at(-time.Second)
				began := time.Now()
				var crowd sync.WaitGroup
				for serial := range uint32(voters) {
					crowd.Go(func() { must(p.Vote(serial, voting.Answer{0})) })
				}
				crowd.Wait()
				ended := time.Now()
				p.sealedCleanly(voters, 0, intake.V)
				time.Sleep(4 * intake.W)
				last := r.lastCrowd()
				if (last != nil) != (edition == genesis.FifthEdition) {
					r.t.Fatalf("the log shows the crowd %v", last)
				}
				if last != nil && (last.FromMs < began.UnixMilli() || last.FromMs > ended.UnixMilli() || last.UntilMs > ended.Add(2*intake.W).UnixMilli()) {
					r.t.Errorf("the crowd was from %d until %d, and the log shows %v", began.UnixMilli(), ended.UnixMilli(), last)
				}
			})
		})
	}
}

// startWithoutUpgrading leaves one replica down, for which a later edition waits. Until then it waits for the gateways.
func (r *rig) startWithoutUpgrading() {
	start := func(nodes []*bubble.Node) {
		for _, node := range nodes {
			node.Start()
		}
		for _, node := range nodes {
			node.AwaitReady()
		}
	}
	start(r.Replicas)
	r.Replicas[2].Kill()
	time.Sleep(2 * intake.W)
	start(slices.Concat(r.Gateways, r.Operators))
}

func (r *rig) lastCrowd() (last *api.Crowded) {
	for from, head := uint64(0), r.poll(open).Job.Leaves[0]; from < head; {
		for _, leaf := range must(r.Client.Leaves(r.Context(), from)).GetLeaves() {
			event := new(api.Event)
			must(0, proto.Unmarshal(leaf.Data, event))
			last, from = cmp.Or(event.GetCrowded(), last), leaf.Index+1
		}
	}
	return last
}

// A gateway that has restarted asks the ledger about each stub, and so could refuse one with no ballot sent.
func TestTheLedgerHasCountedAVoterWhoIsRefusedAsOverWeight(t *testing.T) {
	run(t, bubble.Config{Genesis: inEdition(genesis.FifthEdition)}, func(r *rig) {
		restart := func() {
			r.Gateways[0].Kill()
			r.Gateways[1].Kill()
			r.Start()
		}
		p := r.poll(100 * time.Second)
		heavy := func(serial uint32) []byte {
			return must(p.Make(organising.New(r.Client).Issue(r.Treasury, p.ID, serial, 100), []voting.Answer{{1}})).Data
		}
		r.cast(0, p.ballot(0)).receipt()
		restart()
		first := heavy(1)
		r.stub(0, first).room()
		r.cast(0, first).refused(api.Reason_REASON_OVER_WEIGHT)
		r.stub(1, heavy(2)).refused(api.Reason_REASON_OVER_WEIGHT) // the result will warn in any case
		restart()
		if troubles := p.sealed(1, 0, prompt); len(troubles) != 1 || troubles[0].Gateway != nil || troubles[0].GivenUp == 0 {
			r.t.Errorf("the seal warns of %v", troubles)
		}
	})
}
