package holder

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A play is one poll, with what its members know. All of the rig's members sit on it.
type play struct {
	*rig
	job    *api.Job
	crypto *bfv.Job
	key    *bfv.Key
	slices [][]byte
	total  *bfv.Total
}

type offer = api.StoreWorkRequest_Piece

// request returns a poll of which the box has read the request, and not yet the draw.
func (r *rig) request(id uint64, edits ...func(*api.Requested)) *play {
	requested := &api.Requested{Shard: ownShard, Spec: &api.JobSpec{
		Version: records.Version, Questions: []*api.Question{{Options: []string{"a", "b", "c"}, Min: 1, Max: 1}},
		Committee: uint32(len(r.members)), Threshold: uint32(len(r.members)/2 + 1), Registrar: keyfile.Public(newKey()), MaxVoters: 100, MaxWeight: 100, MinBallots: 1,
		ClosesMs: time.Now().Add(time.Hour).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
	}}
	for _, edit := range edits {
		edit(requested)
	}
	requested.Digest = new(r.cfg.Network.RequestDigest(id, requested))[:]
	p := &play{rig: r, job: &api.Job{Id: id, Edition: genesis.FifthEdition, Requested: requested}}
	p.reach(api.Stage_STAGE_DRAWING)
	drawn := &api.Drawn{TimeMs: time.Now().UnixMilli()}
	for _, m := range r.members {
		drawn.Committee = append(drawn.Committee, &api.Member{Operator: keyfile.Public(m.key), Key: &api.EpochKey{Digest: new(m.public.Digest())[:], Hash: hashOf(m.public.Bytes())}})
	}
	p.crypto = must(r.cfg.Network.Bind(requested, must(records.ParamsOf(r.cfg.Network.Profile, id, requested.Spec)), drawn.Committee))
	drawn.JobDigest, p.job.Drawn = new(p.crypto.Digest())[:], drawn
	return p
}

func (r *rig) draw(id uint64, edits ...func(*api.Requested)) *play {
	return r.request(id, edits...).reach(api.Stage_STAGE_KEYGEN)
}

// reach has the box read a milestone.
func (p *play) reach(stage api.Stage) *play {
	p.job.Stage, p.job.Leaves = stage, append(p.job.Leaves, 0)
	if stage.Final() {
		p.job.Final = &api.Final{TimeMs: time.Now().UnixMilli(), Shares: p.job.Shares}
	}
	record := proto.CloneOf(p.job)
	record.Anchors = nil
	if p.log.records.Store(record.Id, record); stage.Final() {
		p.Polls().Ended(record.Id)
	} else {
		p.Polls().Poll(record)
	}
	return p
}

func (p *play) sign(member int, w *api.Write, attachment []byte) *offer {
	return &offer{Write: must(records.SignWrite(p.members[member-1].key, p.cfg.Network.ID, time.Now().Add(time.Minute), w)), Attachment: attachment}
}

func (p *play) dealing(member int) []byte {
	var keys []*bfv.OperatorKey
	for _, m := range p.members {
		keys = append(keys, m.public)
	}
	return must(p.crypto.Deal(member, must(records.SeatKeys(p.cfg.Network.Profile, p.job.Spec(), keys))))
}

func (p *play) deal(member int, dealing []byte) *offer {
	return p.sign(member, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: p.job.Id, Hash: hashOf(dealing)}}}, dealing)
}

func (p *play) dealBy(member int) *offer { return p.deal(member, p.dealing(member)) }

func (p *play) give(member int, share bfv.Share, anchorHash []byte) *offer {
	value, blob := records.SendShare(p.crypto.Params(), share)
	return p.sign(member, &api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: p.job.Id, Value: value, ProofHash: hashOf(blob), AnchorHash: anchorHash}}}, blob)
}

func (p *play) share(member int) bfv.Share {
	return must(must(p.crypto.PrepareShare(p.key.Digest(), member, p.members[member-1].secret, p.slices[member-1])).Answer(p.total))
}

func (p *play) shareBy(member int) *offer { return p.give(member, p.share(member), nil) }

func (p *play) named(o *offer) *api.Worked_Piece {
	piece := must(p.decode(o.Write))
	piece.Named.Member = uint32(p.job.MemberNumber(piece.Signer))
	return piece.Named
}

// take has the box read a Worked leaf.
func (p *play) take(offers ...*offer) {
	leaf := &api.Worked{Shard: ownShard}
	for _, o := range offers {
		leaf.Pieces = append(leaf.Pieces, p.named(o))
		p.disk.edit(func() { p.disk.taken = append(p.disk.taken, intake.RowOfPiece(p.named(o))) })
	}
	p.Polls().Worked(leaf)
}

// keyed gives the poll the key that some dealings make.
func (p *play) keyed(offers ...*offer) *play {
	keyed, params := new(api.Keyed), p.crypto.Params()
	var dealings, keyParts [][]byte
	for _, o := range offers {
		parts := must(params.SplitDealing(o.Attachment))
		dealings, keyParts = append(dealings, o.Attachment), append(keyParts, parts.KeyPart)
		keyed.Dealings = append(keyed.Dealings, &api.Dealing{Member: p.named(o).Member, Hash: hashOf(o.Attachment), SlicesHash: hashOf(records.SliceHashes(parts.Slices))})
	}
	p.key, p.slices = must(bfv.SumKey(params.Profile, keyParts...)), must(params.SumSlices(dealings))
	keyed.KeyDigest, p.job.Keyed, p.job.Dealings = new(p.key.Digest())[:], keyed, keyed.Dealings
	return p.reach(api.Stage_STAGE_VOTING)
}

// makeKey has the first t members deal through the box.
func (p *play) makeKey() *play {
	var offers []*offer
	for member := range p.crypto.Params().Threshold {
		offers = append(offers, p.dealBy(member+1))
	}
	p.want(held, offers...)
	p.take(offers...)
	return p.keyed(offers...)
}

// sum gives the replicas a total, of which the box has yet to read.
func (p *play) sum() *play {
	params := p.crypto.Params()
	ciphertext := must(bfv.NewCiphertext(params.Profile, params.Slots))
	ciphertext.Add(must(p.crypto.Encrypt(p.key, make([]uint64, params.CountsLen()), [bfv.SeedSize]byte{1})))
	if p.job.Sealed = new(api.Sealed); params.Version == bfv.V2 {
		p.total = must(params.TotalV2(ciphertext, nil))
	} else {
		p.total = must(params.NewTotal(intake.SealDigest(p.job), []bfv.Sum{{SlotRange: bfv.SlotRange{To: params.Slots}, Ciphertext: ciphertext}}))
	}
	if p.job.Closed = (&api.Closed{TotalDigest: new(p.total.Digest())[:], TotalC0: records.LoggedC0(params, p.total)}); records.Wide(params) {
		p.job.Closed.TotalHash = hashOf(p.total.Bytes())
		p.replicas.put(p.total.Bytes())
	}
	p.replicas.jobs.Store(p.job.Id, &api.GetJobResponse{Job: proto.CloneOf(p.job), Total: p.total.Bytes()})
	return p
}

func (p *play) close() *play { return p.sum().reach(api.Stage_STAGE_DECRYPTING) }

func bare(o *offer) *offer { return &offer{Write: o.Write} }

const held, heldBehind = "held", "held, but behind"

// store returns what the box says: that it holds all, a refusal's reason, or the verdicts.
// A word must be one that the rules would take, by what the test knows of the poll.
func (p *play) store(offers ...*offer) string {
	response, err := p.StoreWork(p.t.Context(), &api.StoreWorkRequest{Shard: ownShard, Pieces: offers})
	if err != nil {
		return api.ReasonOf(err).Name()
	}
	if response.Word == nil {
		var names []string
		for _, verdict := range response.Verdicts {
			names = append(names, verdict.Name())
		}
		return fmt.Sprint(names)
	}
	if !p.covers(response.Word, p.cfg.Scope, offers...) {
		return "a false word"
	}
	if response.Word.Behind {
		return heldBehind
	}
	return held
}

func (p *play) covers(word *api.WorkWord, scope intake.Scope, offers ...*offer) bool {
	var pieces []*api.Work_Piece
	for _, o := range offers {
		var kept stored
		p.disk.edit(func() { kept = p.disk.kept[nameOf(intake.RowOfPiece(p.named(o)))] })
		if !bytes.Equal(hashOf(kept.data), p.named(o).Hash) || kept.expiresMs < word.TimeMs+intake.HeldLife.Milliseconds() {
			return false
		}
		w := &rulespb.Write{Id: new(records.WriteID(o.Write))[:], Write: must(records.DecodeWrite(o.Write, p.cfg.Network.ID))}
		if w.Write.GetDeal() != nil {
			parts := must(p.crypto.Params().SplitDealing(kept.data))
			w.KeyPart, w.SlicesHash = parts.KeyPart, hashOf(records.SliceHashes(parts.Slices))
		}
		pieces = append(pieces, &api.Work_Piece{Statement: new(must(records.AttachmentDigest(scope.Era, w, p.job)))[:]})
	}
	return word.Keeper == p.cfg.Keeper && ed25519.Verify(keyfile.Public(p.cfg.Identity), scope.WorkHeld(intake.WorkStoreOf(ownShard, pieces), word), word.Signature)
}

func (p *play) want(answer string, offers ...*offer) {
	p.t.Helper()
	if got := p.store(offers...); got != answer {
		p.t.Fatalf("the box says %s, and not %s", got, answer)
	}
}

func (r *rig) blobs(job uint64, blobs ...[]byte) api.Reason {
	r.t.Helper()
	request := &api.GetBlobsRequest{Job: job}
	for _, blob := range blobs {
		request.Hashes = append(request.Hashes, hashOf(blob))
	}
	response, err := r.ReadWork(r.t.Context(), &api.ReadWorkRequest{What: &api.ReadWorkRequest_Blobs{Blobs: request}})
	if err == nil && !slices.EqualFunc(response.GetBlobs().Blobs, blobs, bytes.Equal) {
		r.t.Fatal("the box gave other blobs")
	}
	return api.ReasonOf(err)
}

func (r *rig) readSlices(request *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	response, err := r.ReadWork(r.t.Context(), &api.ReadWorkRequest{What: &api.ReadWorkRequest_Slices{Slices: request}})
	return response.GetSlices(), err
}
