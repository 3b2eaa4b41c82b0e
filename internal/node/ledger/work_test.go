package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const taken = api.Reason_REASON_UNSPECIFIED

func (c *cluster) wantVerdicts(what string, request *api.SubmitWorkRequest, want ...api.Reason) {
	c.t.Helper()
	if verdicts, err := c.carry(request); err != nil || !slices.Equal(verdicts, want) {
		c.t.Fatalf("%s: got %v and %v, want %v", what, verdicts, err, want)
	}
}

func TestEachPieceOfWorkHasItsVerdict(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, nil)
	p := c.request(c.spec(c.now().Add(votingTime)))
	first := p.dealBy(1)

	_, err := c.asGateway.SendWork(c.ctx, c.carried(first), 0)
	wantRefusal(t, "work that no box brings", err, api.Reason_REASON_NOT_ALLOWED)
	forged := c.carried(first)
	forged.Work.Words[1].Behind = true
	_, err = c.carry(forged)
	wantRefusal(t, "a word that its box did not give", err, api.Reason_REASON_BAD_CERTIFICATE)

	c.wantVerdicts("no piece", c.carried())
	c.wantVerdicts("two dealings of one member", c.carried(first, p.dealBy(1)), taken, api.Reason_REASON_DUPLICATE)
	c.wantVerdicts("a repeat, the last that is needed, and one more", c.carried(first, p.dealBy(2), p.dealBy(3)), taken, taken, api.Reason_REASON_TOO_LATE)
	if p.fetchKey().job.Stage != api.Stage_STAGE_VOTING {
		t.Errorf("the poll is %s", p.job.Stage.Name())
	}
	for replica := range c.replicas {
		if refused := c.metric(replica, "refused_commands_total"); refused > 0 {
			t.Errorf("replica %d found %v forged commands in the log", replica+1, refused)
		}
	}
}

func TestLastingWorkIsKeptByTheReplicas(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, nil)
	spec := c.spec(c.now().Add(votingTime))
	spec.LockKey = c.newMember().secret.PublicFor(bfv.V3).Bytes()
	p := c.request(spec)
	dealing := p.dealBy(1)

	request := c.carried(dealing)
	c.wantVerdicts("without its bytes", request, api.Reason_REASON_BAD_CERTIFICATE)
	request.Lasting = p.dealing(1)
	_, err := c.carry(request)
	wantRefusal(t, "with other bytes", err, api.Reason_REASON_MALFORMED)
	request.Lasting = dealing.Attachment
	c.wantVerdicts("with its bytes", request, taken)

	for replica := range c.replicas {
		response := must(only(c.world, replica, c.client.GetBlobs, &api.GetBlobsRequest{Hashes: [][]byte{hashOf(dealing.Attachment)}}))
		if !bytes.Equal(response.Blobs[0], dealing.Attachment) {
			t.Errorf("replica %d has another dealing", replica+1)
		}
	}
}

// A poll may have dealings that all but fill a message, and a carrier adds the key part. The replicas do not look inside either.
func TestTheLargestLastingDealingFitsBesideItsKeyPart(t *testing.T) {
	// It runs alone: if the replicas are starved while they store so much, the words lapse and the carrier must ask again.
	c := newFifthCluster(t, nil)
	spec := c.spec(c.now().Add(votingTime))
	spec.LockKey = c.newMember().secret.PublicFor(bfv.V3).Bytes()
	p := c.request(spec)
	piece, largest := c.carried(p.dealBy(1)).Work.Pieces[0], make([]byte, records.MaxMessage-1<<10)
	piece.Write = p.deal(p.member(1).key, largest).Write
	id := records.WriteID(piece.Write)
	write := &rulespb.Write{Id: id[:], Write: must(records.DecodeWrite(piece.Write, c.network.ID)), KeyPart: piece.KeyPart, SlicesHash: piece.SlicesHash}
	statement := must(records.AttachmentDigest(c.scope.Era, write, p.job))
	piece.Statement = statement[:]
	// A result makes up the size of a key part at the standard profile.
	result := &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: p.job.Id, Counts: make([]uint64, bfv.Standard.KeySize())}}}
	work := c.worded([]*api.Work_Piece{piece})
	work.Publishes = append(work.Publishes, must(records.SignWrite(p.member(1).key, c.network.ID, c.now().Add(time.Minute), result)))
	c.wantVerdicts("the largest dealing", &api.SubmitWorkRequest{Work: work, Lasting: largest}, taken, api.Reason_REASON_TOO_EARLY)
}

// keyAtBoxes has the first two members deal, through no replica's relay.
func (c *cluster) keyAtBoxes(p *play) (dealings [][]byte) {
	first, second := p.dealBy(1), p.dealBy(2)
	c.wantVerdicts("two dealings", c.carried(first, second), taken, taken)
	p.fetchKey()
	return [][]byte{first.Attachment, second.Attachment}
}

func TestAReplicaPassesOnOnlyTheTrueWork(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, nil)
	p := c.request(c.spec(c.now().Add(votingTime)))
	dealings := c.keyAtBoxes(p)
	blobs := &api.GetBlobsRequest{Hashes: [][]byte{hashOf(dealings[0]), p.job.Drawn.Committee[0].Key.Hash, hashOf(dealings[1])}}
	dealt := &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{3}, Dealt: true}
	summed := &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{3}}
	var noTrueDealings atomic.Bool
	var dealingsAsked atomic.Int32
	lies := func(liars ...uint32) {
		c.shard.lie.Store(new(func(keeper uint32, answer any) {
			read, _ := answer.(*api.ReadWorkResponse)
			given, isLiar := read.GetBlobs().GetBlobs(), slices.Contains(liars, keeper)
			dealingsAsked.Add(int32(len(given)))
			if len(given) > 0 && (isLiar || noTrueDealings.Load()) {
				given[0] = []byte{byte(keeper)}
			}
			if !isLiar {
				return
			}
			if sums := read.GetSlices().GetSlices(); len(sums) > 0 {
				sums[0] = []byte{byte(keeper)}
			}
			for _, slice := range read.GetSlices().GetDealt() {
				slice.Slice = []byte{byte(keeper)}
			}
		}))
	}
	wantNoSum := func() {
		t.Helper()
		lies(1, 2, 3)
		for replica := range c.replicas {
			_, err := c.client.GetSlices(hedge.Pin(c.ctx, replica), summed)
			wantRefusal(t, "a sum that no two boxes agree on, of false dealings", err, api.Reason_REASON_UNAVAILABLE)
		}
	}

	// A replica whose boxes are slow adds the dealings up, and keeps that sum. With no true ones to be had it can do neither.
	noTrueDealings.Store(true)
	wantNoSum()
	lies()
	proved := must(records.ProvedSlice(p.crypto.Params(), p.job.Keyed, 3, must(only(c.world, 0, c.client.GetSlices, dealt)).Dealt))
	for liar := range uint32(3) {
		lies(liar + 1)
		eventually(t, "an agreed sum is given, and no dealing fetched for it", func() bool {
			dealingsAsked.Store(0)
			response, err := c.client.GetSlices(hedge.Pin(c.ctx, int(liar)), summed)
			if err == nil && !bytes.Equal(response.Slices[0], proved) {
				t.Fatalf("while box %d lies, the agreed sum is wrong", liar+1)
			}
			return err == nil && dealingsAsked.Load() == 0
		})
	}
	wantNoSum()
	noTrueDealings.Store(false)

	wantNoFalseWork := func() {
		t.Helper()
		lies(1, 2, 3)
		_, err := c.client.GetSlices(hedge.Pin(c.ctx, 0), dealt)
		wantRefusal(t, "false slices", err, api.Reason_REASON_UNAVAILABLE)
		_, err = c.client.GetBlobs(hedge.Pin(c.ctx, 0), blobs)
		wantRefusal(t, "false dealings", err, api.Reason_REASON_UNAVAILABLE)
	}
	wantNoFalseWork()
	for liar := range uint32(3) {
		lies(liar + 1)
		got := must(only(c.world, int(liar), c.client.GetBlobs, blobs)).Blobs
		if !slices.EqualFunc(got, blobs.Hashes, func(blob, hash []byte) bool { return bytes.Equal(hashOf(blob), hash) }) {
			t.Errorf("while box %d lies, the blobs are wrong", liar+1)
		}
		proved = must(records.ProvedSlice(p.crypto.Params(), p.job.Keyed, 3, must(only(c.world, int(liar), c.client.GetSlices, dealt)).Dealt))
		if sum := must(only(c.world, int(liar), c.client.GetSlices, summed)).Slices; !bytes.Equal(sum[0], proved) {
			t.Errorf("while box %d lies, the sum is wrong", liar+1)
		}
	}

	wantNoFalseWork() // boxes that have told the truth earn no trust

	lies(1, 2)
	if sum := must(only(c.world, 0, c.client.GetSlices, summed)).Slices; !bytes.Equal(sum[0], proved) {
		t.Error("while no two boxes agree, the sum is wrong")
	}
}

func TestTheRetentionReleasesNothingForWorkAtTheBoxes(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, func(g *genesis.Genesis) { g.RetentionMs = 300 })
	p := c.request(c.spec(c.now().Add(votingTime)))
	fetch := func(hash []byte) error {
		_, err := c.client.GetBlobs(c.ctx, &api.GetBlobsRequest{Hashes: [][]byte{hash}})
		return err
	}
	// Boxes that lie can have any hash taken for a dealing's, even that of a blob, and twice.
	key, honest := p.job.Drawn.Committee[0].Key.Hash, p.dealBy(1)
	named := c.carried(honest).Work.Pieces[0]
	var pieces []*api.Work_Piece
	for _, member := range []int{2, 3} {
		action := &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: p.job.Id, Hash: key}}}
		w := openedWrite(c.signed(p.member(member).key, action, nil).Write, action)
		w.KeyPart, w.SlicesHash = named.KeyPart, named.SlicesHash
		statement := must(records.AttachmentDigest(c.scope.Era, w, p.job))
		pieces = append(pieces, &api.Work_Piece{Write: w.Signed, Statement: statement[:], KeyPart: w.KeyPart, SlicesHash: w.SlicesHash})
	}
	c.wantVerdicts("false dealings", &api.SubmitWorkRequest{Work: c.worded(pieces)}, taken, taken)
	c.accept(p.cancel(c.treasury))

	other := c.request(c.spec(c.now().Add(votingTime)))
	dealing := hashOf(c.keyAtBoxes(other)[0])
	c.accept(other.cancel(c.treasury))
	eventually(t, "the dealing has expired", func() bool { return api.ReasonOf(fetch(dealing)) == api.Reason_REASON_GONE })
	wantRefusal(t, "a dealing that the log never took", fetch(hashOf(honest.Attachment)), api.Reason_REASON_NOT_FOUND)
	if err := fetch(key); err != nil {
		t.Errorf("an operator's current key: %v", err)
	}
}

func TestASnapshotBringsTheIndexOfWork(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 3, func(g *genesis.Genesis) { g.Edition, g.Signers = genesis.FifthEdition, 2 })
	hole := new(peephole)
	for i, r := range c.replicas {
		r.adjust = func(cfg *replica.Config) {
			if cfg.LogBytes = 8 << 10; i == 2 {
				hole.Application, cfg.Application = cfg.Application, hole
			}
		}
		c.start(i)
	}
	c.register(3)
	c.settle()
	c.replicas[2].stop()
	dealing := c.keyAtBoxes(c.request(c.spec(c.now().Add(votingTime))))[0]
	for range 100 {
		c.accept(c.signed(c.treasury, transfer(newKey(), 1), nil))
	}
	must(0, os.RemoveAll(filepath.Join(c.replicas[2].dir, "data")))
	hole.loads.Store(0)
	c.start(2)
	c.settle()
	got := must(only(c.world, 2, c.client.GetBlobs, &api.GetBlobsRequest{Hashes: [][]byte{hashOf(dealing)}}))
	if hole.loads.Load() < 2 || !bytes.Equal(got.Blobs[0], dealing) {
		t.Errorf("after %d loads of its state the replica gives %d bytes", hole.loads.Load(), len(got.Blobs[0]))
	}
}
