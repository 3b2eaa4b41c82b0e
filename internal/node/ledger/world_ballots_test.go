package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A world also plays a gateway, and the boxes inside the replicas. The ledger never sees a ballot, so there need be none.

// actAsGateway gives the world the key under which it brings bundles and beats.
func (w *world) actAsGateway(key ed25519.PrivateKey) {
	w.gateway, w.asGateway = key, w.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: key}})
	w.intake = apiconnect.NewIntakeServiceClient(w.asGateway.Pool, hedge.BaseURL, rpc.ClientOptions())
}

// open returns a poll that has its key, two groups, and one change for each voter.
func (w *world) open() *play {
	spec := w.spec(w.now().Add(votingTime))
	spec.Changes, spec.LatestCloseMs = 1, spec.ClosesMs+60_000
	spec.Breakdowns = []*api.Breakdown{{Name: "side", Groups: []string{"left", "right"}}}
	spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum = []uint32{0}, 3, 3
	spec.MaxVoters, spec.MaxWeight = 5000, 5000
	return w.request(spec).makeKey()
}

func (p *play) row(serial, turn uint32) *api.Row {
	return &api.Row{Job: p.job.Id, Serial: serial, Turn: turn, Weight: 1, Digest: hashOf(fmt.Append(nil, serial, turn))}
}

func (w *world) box(keeper uint32) ed25519.PrivateKey {
	return w.boxes[keeper-1]
}

func (w *world) logSize() uint64 { return uint64(w.tree(w.checkpoint()).N) }

func (p *play) rows(serials ...uint32) (rows []*api.Row) {
	for _, serial := range serials {
		rows = append(rows, p.row(serial, 0))
	}
	return rows
}

// bundleOf has the first ballots of some voters.
func (p *play) bundleOf(serials ...uint32) *api.Bundle { return p.bundle(p, p.rows(serials...)...) }

func (w *world) bundle(p *play, rows ...*api.Row) *api.Bundle {
	bundle := &api.Bundle{Rows: rows, Contexts: [][]byte{intake.Context(p.job)}, Gateway: keyfile.Public(w.gateway), LogRead: max(p.logRead, slices.Max(p.job.Leaves)+1)}
	// The words are dated ahead, so that no machine is too slow for them.
	store, date := intake.StoreOf(0, rows, bundle.Contexts), w.now().Add(time.Minute).UnixMilli()
	for keeper := uint32(1); int(keeper) <= w.genesis.Signers; keeper++ {
		bundle.Helds = append(bundle.Helds, &api.Held{Keeper: keeper, TimeMs: date, Signature: ed25519.Sign(w.box(keeper), w.scope.Held(store, date))})
	}
	bundle.Signature = ed25519.Sign(w.gateway, w.scope.Bundle(store, bundle.LogRead))
	return bundle
}

// cast does not look at the verdicts, since a copy that was sent to another replica may have come first.
func (w *world) cast(p *play, rows ...*api.Row) {
	p.logRead = w.logSize()
	must(w.asGateway.SendBundle(w.ctx, w.bundle(p, rows...), 0))
}

func (w *world) beat(at time.Time, polls ...*api.Beat_Poll) *api.Beat {
	beat := &api.Beat{Gateway: keyfile.Public(w.gateway), Run: 1, TimeMs: at.UnixMilli(), LogRead: w.logSize(), Polls: polls}
	beat.Signature = ed25519.Sign(w.gateway, w.scope.Beat(beat))
	return beat
}

func (p *play) reread() *api.Job {
	p.job = must(p.client.GetJob(p.ctx, &api.GetJobRequest{Id: p.job.Id})).Job
	return p.job
}

// seal puts the clocks past the close, and clears the poll.
func (w *world) seal(p *play) {
	w.skipped.Add(int64(time.UnixMilli(p.reread().ClosesMs()).Sub(w.now()) + intake.W))
	eventually(w.t, "the poll is sealed", func() bool {
		w.asGateway.SendBeat(w.ctx, w.beat(w.now()), false) // one that is lost is made up for
		return p.reread().Sealed != nil
	})
}

// totalOf has so many sums, of one slot each.
func (p *play) totalOf(sums int) *bfv.Total {
	var list []bfv.Sum
	for slot := range sums {
		list = append(list, bfv.Sum{SlotRange: bfv.SlotRange{From: slot, To: slot + 1}, Ciphertext: p.total})
	}
	return must(p.crypto.Params().NewTotal(intake.SealDigest(p.job), list))
}

func (w *world) summed(p *play, keeper uint32, total *bfv.Total) *api.SubmitTotalRequest {
	digest, c1 := total.Digest(), total.C1Digest()
	summed := &api.Summed{Job: p.job.Id, TotalDigest: digest[:], TotalHash: hashOf(total.Bytes()), TotalC0: records.LoggedC0(p.crypto.Params(), total)}
	if p.crypto.Params().Version == bfv.V3 {
		summed.TotalC1Digest = c1[:]
	}
	signature := &api.BoxSignature{Keeper: keeper, Signature: ed25519.Sign(w.box(keeper), w.scope.Summed(p.job, summed))}
	return &api.SubmitTotalRequest{Summed: summed, Signature: signature, Total: total.Bytes()}
}

// rowsAt returns the digest of all the rows that one replica proves, and the number of pages.
func (w *world) rowsAt(replica int, p *play) (digest []byte, pages int) {
	for request := (&api.ListRowsRequest{Job: p.job.Id}); pages == 0 || request.FromLeaf != 0; pages++ {
		page := must(only(w, replica, w.client.ListRows, request))
		for _, row := range must(w.evidence.Rows(request, page)) {
			digest = intake.Chain(digest, row.Row)
		}
		request.FromLeaf = page.Next
	}
	return digest, pages
}

func (w *world) raise(p *play, follows uint64, serial uint32) *api.Write {
	generations := []*api.Generation{{Serial: serial, Generation: 1}}
	return &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: &api.ChangeRoll{Roll: p.job.Id, Registrar: keyfile.Public(w.treasury), Follows: follows, Generations: generations}}}
}
