package ledger

import (
	"crypto/rand"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An oldCluster is held in edition 2, where its replicas serve nobody. The test logs what version 2 would have, and then upgrades it.
type oldCluster struct {
	*cluster
	nodes    []*node
	upgraded atomic.Bool
}

func newOldCluster(t *testing.T, size, operators int, amend func(*genesis.Genesis)) *oldCluster {
	c := &oldCluster{cluster: foundCluster(t, size, func(g *genesis.Genesis) {
		if g.Edition = rules.SecondEdition; amend != nil {
			amend(g)
		}
	})}
	for i, r := range c.replicas {
		opened := make(chan *node, 1)
		r.opened = func(n *node) { opened <- n }
		r.adjust = func(cfg *replica.Config) {
			mayStamp, beginsEdition3 := cfg.MayStamp, cfg.RaisesFormat
			cfg.MayStamp = func(command []byte) bool {
				if c.upgraded.Load() {
					return mayStamp(command)
				}
				return !beginsEdition3(command)
			}
		}
		c.start(i)
		c.nodes, r.opened = append(c.nodes, <-opened), nil
	}
	eventually(t, "the replicas have a quorum", func() bool { return c.nodes[0].replica.Barrier(c.ctx) == nil })
	for range operators {
		m := c.newMember()
		c.members[string(keyfile.Public(m.key))] = m
		c.logWrite(c.signed(c.treasury, transfer(m.key, 10), nil))
		c.logWrite(c.signed(m.key, registration(m.public.Bytes()), m.public.Bytes()))
	}
	return c
}

func (c *oldCluster) log(command *rulespb.Command) (result rules.Result) {
	eventually(c.t, "the command is logged", func() (logged bool) {
		applied, _ := c.nodes[0].replica.Propose(c.ctx, must(authority.Encode(command)))
		result, logged = applied.(rules.Result)
		return logged
	})
	return must(result, result.Err)
}

func (c *oldCluster) logWrite(request *api.SubmitRequest) *api.Outcome {
	w := openedWrite(request.Write, must(records.OpenWrite(request.Write, c.network.ID)))
	if request.Attachment != nil {
		statement := must(c.nodes[0].inquire(c.ctx, w, request.Attachment)).statement
		must(c.nodes[0].replica.PutBlob(c.ctx, request.Attachment))
		for _, n := range c.nodes[:c.genesis.Attesters()] {
			w.Attestations = append(w.Attestations, n.attest(statement))
		}
	}
	return c.log(&rulespb.Command{Kind: &rulespb.Command_Write{Write: w}}).Outcome
}

// drawn returns a poll of version 2 that has its committee.
func (c *oldCluster) drawn(spec *api.JobSpec) *play {
	spec.Version, spec.Gateways[0].Address = 0, "127.0.0.1:1"
	first := c.nodes[0]
	id := c.logWrite(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)).Job
	requested := must(first.state.Job(id)).Requested
	var parts [][]byte
	for _, n := range c.nodes {
		parts = append(parts, n.secrets.Beacon.Part(requested))
	}
	beacon, _ := first.checker.Beacons().Combine(requested, parts)
	c.log(&rulespb.Command{Kind: &rulespb.Command_Draw{Draw: &rulespb.Draw{Entries: []*rulespb.Draw_Entry{{Job: id, Beacon: beacon}}}}})
	return c.playOf(must(first.state.Job(id)))
}

// keyed returns a poll of version 2 that has its key.
func (c *oldCluster) keyed(spec *api.JobSpec) *play {
	p, state := c.drawn(spec), c.nodes[0].state
	for number := range p.crypto.Params().Threshold {
		c.logWrite(p.dealBy(number + 1))
	}
	p.job = must(state.Job(p.job.Id))
	p.key = must(c.network.Poll(p.job, must(state.Key(p.job)))).Key
	return p
}

// logBatch has the first t members certify one ballot with these counts.
func (c *oldCluster) logBatch(p *play, counts []uint64, serial uint32) {
	sum, entry := p.encrypt(counts...), ballot.Entry{Serial: serial, Weight: 1}
	p.total.Add(sum)
	rand.Read(entry.Digest[:])
	batch := ballot.Batch{JobDigest: p.crypto.Digest(), KeyDigest: p.key.Digest(), SumDigest: sum.Digest(), Entries: []ballot.Entry{entry}}
	var signatures []ballot.Signature
	for i := range p.crypto.Params().Threshold {
		signatures = append(signatures, ballot.Signature{Member: i + 1, Bytes: ballot.SignBatch(p.member(i+1).key, batch.ID())})
	}
	c.log(&rulespb.Command{Kind: &rulespb.Command_Batch{Batch: &rulespb.Batch{Job: p.job.Id, Certificate: records.Certificate(batch, signatures), Sum: sum.Bytes()}}})
}

// upgrade lets the replicas begin edition 3, which carries the open polls.
func (c *oldCluster) upgrade() {
	c.upgraded.Store(true)
	for i := range c.replicas {
		must(only(c.world, i, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
	}
}
