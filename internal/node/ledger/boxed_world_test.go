package ledger

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A boxedCluster also plays a gateway, and the boxes inside the replicas. The ledger never sees a ballot, so there need be none.
type boxedCluster struct {
	*cluster
	gateway   ed25519.PrivateKey
	asGateway *ledgerclient.Client
	intake    apiconnect.IntakeServiceClient
	evidence  *evidence.Network
	scope     intake.Scope
}

func newBoxedCluster(t *testing.T, edition uint32) *boxedCluster {
	c := &boxedCluster{gateway: newKey()}
	c.cluster = newCluster(t, 3, func(g *genesis.Genesis) {
		g.Edition, g.Signers = edition, 2
		g.Gateways = []genesis.Gateway{{Key: genesis.Hex(keyfile.Public(c.gateway)), URL: "https://127.0.0.1:1", Address: "127.0.0.1:1"}}
	})
	c.asGateway = c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: c.gateway}})
	c.intake = apiconnect.NewIntakeServiceClient(c.asGateway.Pool, hedge.BaseURL, rpc.ClientOptions())
	c.evidence, c.scope = must(evidence.NewNetwork(c.genesis)), intake.FirstEra(c.network.ID)
	c.register(3)
	return c
}

// open returns a poll that has its key, two groups, and one change for each voter.
func (c *boxedCluster) open() *play {
	spec := c.spec(c.now().Add(votingTime))
	spec.Version, spec.Changes, spec.LatestCloseMs = records.Version, 1, spec.ClosesMs+60_000
	spec.Breakdowns = []*api.Breakdown{{Name: "side", Groups: []string{"left", "right"}}}
	spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum = []uint32{0}, 3, 3
	spec.MaxVoters, spec.MaxWeight = 5000, 5000
	return c.request(spec).makeKey()
}

func (p *play) row(serial, turn uint32) *api.Row {
	return &api.Row{Job: p.job.Id, Serial: serial, Turn: turn, Weight: 1, Digest: hashOf(fmt.Append(nil, serial, turn))}
}

func (c *boxedCluster) box(keeper uint32) ed25519.PrivateKey {
	return must(keyfile.Read(filepath.Join(c.replicas[keeper-1].dir, "keys", identityFile)))
}

func (c *boxedCluster) logSize() uint64 { return uint64(c.tree(c.checkpoint()).N) }

func (c *boxedCluster) bundle(p *play, rows ...*api.Row) *api.Bundle {
	bundle := &api.Bundle{Rows: rows, Contexts: [][]byte{intake.Context(p.job)}, Gateway: keyfile.Public(c.gateway), LogRead: c.logSize()}
	// The words are dated ahead, so that no machine is too slow for them.
	store, date := intake.StoreOf(0, rows, bundle.Contexts), c.now().Add(time.Minute).UnixMilli()
	for _, keeper := range []uint32{1, 3} {
		bundle.Helds = append(bundle.Helds, &api.Held{Keeper: keeper, TimeMs: date, Signature: ed25519.Sign(c.box(keeper), c.scope.Held(store, date))})
	}
	bundle.Signature = ed25519.Sign(c.gateway, c.scope.Bundle(store, bundle.LogRead))
	return bundle
}

// cast does not look at the verdicts, since a copy that was sent to another replica may have come first.
func (c *boxedCluster) cast(p *play, rows ...*api.Row) {
	must(c.asGateway.SendBundle(c.ctx, c.bundle(p, rows...), 0))
}

func (c *boxedCluster) beat(at time.Time, polls ...*api.Beat_Poll) *api.Beat {
	beat := &api.Beat{Gateway: keyfile.Public(c.gateway), Run: 1, TimeMs: at.UnixMilli(), LogRead: c.logSize(), Polls: polls}
	beat.Signature = ed25519.Sign(c.gateway, c.scope.Beat(beat))
	return beat
}

func (p *play) reread() *api.Job {
	p.job = must(p.client.GetJob(p.ctx, &api.GetJobRequest{Id: p.job.Id})).Job
	return p.job
}

// seal puts the clocks forward until no gateway is awaited.
func (c *boxedCluster) seal(p *play) {
	c.skipped.Add(int64(time.UnixMilli(p.reread().ClosesMs()).Sub(c.now()) + intake.W))
	eventually(c.t, "the poll is sealed", func() bool { return p.reread().Sealed != nil })
}

// totalOf has so many sums, of one slot each.
func (p *play) totalOf(sums int) *bfv.Total {
	var list []bfv.Sum
	for slot := range sums {
		list = append(list, bfv.Sum{SlotRange: bfv.SlotRange{From: slot, To: slot + 1}, Ciphertext: p.total})
	}
	return must(p.crypto.Params().NewTotal(intake.SealDigest(p.job), list))
}

func (c *boxedCluster) summed(p *play, keeper uint32, total *bfv.Total) *api.SubmitTotalRequest {
	digest, c1 := total.Digest(), total.C1Digest()
	summed := &api.Summed{Job: p.job.Id, TotalDigest: digest[:], TotalHash: hashOf(total.Bytes()), TotalC0: total.C0(), TotalC1Digest: c1[:]}
	signature := &api.BoxSignature{Keeper: keeper, Signature: ed25519.Sign(c.box(keeper), c.scope.Summed(p.job, summed))}
	return &api.SubmitTotalRequest{Summed: summed, Signature: signature, Total: total.Bytes()}
}

// rowsAt returns the digest of all the rows that one replica proves, and the number of pages.
func (c *boxedCluster) rowsAt(replica int, p *play) (digest []byte, pages int) {
	for request := (&api.ListRowsRequest{Job: p.job.Id}); pages == 0 || request.FromLeaf != 0; pages++ {
		page := must(only(c.world, replica, c.client.ListRows, request))
		for _, row := range must(c.evidence.Rows(request, page)) {
			digest = intake.Chain(digest, row.Row)
		}
		request.FromLeaf = page.Next
	}
	return digest, pages
}

func (c *boxedCluster) raise(p *play, follows uint64, serial uint32) *api.Write {
	generations := []*api.Generation{{Serial: serial, Generation: 1}}
	return &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: &api.ChangeRoll{Roll: p.job.Id, Registrar: keyfile.Public(c.treasury), Follows: follows, Generations: generations}}}
}
