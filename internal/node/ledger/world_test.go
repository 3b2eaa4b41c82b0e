package ledger

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reads"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A world plays everybody but the ledger, through the public API and with real
// cryptography. Unlike real operators, its members do only what they are told.
type world struct {
	t        testing.TB
	ctx      context.Context
	genesis  *genesis.Genesis
	network  records.Network
	client   *ledgerclient.Client
	treasury ed25519.PrivateKey
	members  map[string]*member // by identity
	evidence *evidence.Network
	scope    intake.Scope

	boxes     []ed25519.PrivateKey
	gateway   ed25519.PrivateKey
	asGateway *ledgerclient.Client
	intake    apiconnect.IntakeServiceClient

	// lossMs is the time of the last loss, which new keys must name.
	lossMs int64
	// skipped is how far a cluster's clocks have been put forward.
	skipped atomic.Int64
	// heldAt, unless nil, is a time that they do not pass. So what a test stages uses up no window, however slow the machine.
	heldAt atomic.Pointer[time.Time]
}

func (w *world) now() time.Time {
	skipped := w.skipped.Load()
	now := time.Now().Add(time.Duration(skipped))
	if held := w.heldAt.Load(); held != nil && now.After(*held) {
		w.skipped.CompareAndSwap(skipped, skipped-int64(now.Sub(*held))) // they will go on from here, since a jump is an outage
		return *held
	}
	return now
}

type member struct {
	key    ed25519.PrivateKey
	secret *bfv.OperatorSecret
	public *bfv.OperatorKey
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func hashOf(data []byte) []byte {
	hash := sha256.Sum256(data)
	return hash[:]
}

// inParallel calls f with each number below n.
func inParallel(t testing.TB, n, width int, f func(i int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(width)
	for i := range n {
		group.Go(func() error { return f(i) })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func newWorld(t testing.TB, g *genesis.Genesis, treasury ed25519.PrivateKey) *world {
	w := &world{t: t, ctx: t.Context(), genesis: g, network: must(records.NewNetwork(g)), treasury: treasury, members: map[string]*member{}}
	w.client = w.newClient(ledgerclient.Options{})
	w.evidence, w.scope = must(evidence.NewNetwork(g)), intake.FirstEra(w.network.ID)
	w.actAsGateway(newKey())
	return w
}

// worldOf plays the rest of a network of real processes.
func worldOf(t testing.TB, network *devnet.Network) *world {
	w := newWorld(t, network.Genesis, network.Treasury)
	for _, node := range network.Ledgers {
		w.boxes = append(w.boxes, must(keyfile.Read(filepath.Join(node.KeysDir, home.IdentityFile))))
	}
	return w
}

func (w *world) newClient(options ledgerclient.Options) *ledgerclient.Client {
	client := ledgerclient.New(w.genesis, options)
	w.t.Cleanup(client.Close)
	return client
}

// at sends calls first to one replica, counted from 0.
func (w *world) at(replica int) context.Context { return hedge.Prefer(w.ctx, uint64(replica)) }

// only calls one replica and no other, again if it is told to, as a client would.
func only[Request, Response any](w *world, replica int, call func(context.Context, Request) (Response, error), request Request) (Response, error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		response, err := call(hedge.Pin(w.ctx, replica), request)
		if !api.ReasonOf(err).Retryable() || time.Now().After(deadline) {
			return response, err
		}
	}
}

// status asks exactly one replica, and returns nil if that does not answer.
func (w *world) status(replica int) *api.GetStatusResponse {
	ctx, cancel := context.WithTimeout(hedge.Pin(w.ctx, replica), 10*time.Second)
	defer cancel()
	status, _ := w.client.Status(ctx)
	return status
}

// settle waits until every replica is open and they agree on a leader, which it returns.
func (w *world) settle() (leader int) {
	w.t.Helper()
	eventually(w.t, "every replica follows one leader", func() bool {
		leader = int(w.status(0).GetLeader()) - 1
		agreed := leader >= 0
		for i := range w.genesis.Replicas { // all are asked, since they tell the client where the others are
			status := w.status(i)
			agreed = agreed && status.GetOpen() && int(status.Leader)-1 == leader
		}
		return agreed
	})
	return leader
}

func (w *world) signed(key ed25519.PrivateKey, action *api.Write, attachment []byte) *api.SubmitRequest {
	lifetime := records.MaxLifetime / 2
	if action.GetHeartbeat() != nil {
		lifetime = records.MaxHeartbeatLifetime * 3 / 4
	}
	return &api.SubmitRequest{Write: must(records.SignWrite(key, w.network.ID, w.now().Add(lifetime), action)), Attachment: attachment}
}

func (w *world) submit(request *api.SubmitRequest) (*api.Outcome, error) {
	response, err := w.client.Submit(w.ctx, request)
	return response.GetOutcome(), err
}

func (w *world) accept(request *api.SubmitRequest) *api.Outcome {
	w.t.Helper()
	outcome, err := w.submit(request)
	if err != nil {
		w.t.Fatal(err)
	}
	return outcome
}

func transfer(to ed25519.PrivateKey, amount uint64) *api.Write {
	return &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: keyfile.Public(to), Amount: amount}}}
}

func heartbeat() *api.Write {
	return &api.Write{Action: &api.Write_Heartbeat{Heartbeat: &api.Heartbeat{LatestEdition: rules.LatestEdition}}}
}

func (w *world) balance(key ed25519.PrivateKey) uint64 {
	return must(w.client.GetAccount(w.ctx, &api.GetAccountRequest{Account: keyfile.Public(key)})).Balance
}

func (w *world) newMember() *member {
	m := &member{key: newKey(), secret: must(bfv.GenerateOperatorSecret(w.network.Profile, w.network.ID))}
	m.public = m.secret.Public()
	return m
}

func registration(key []byte) *api.Write {
	digest := bfv.OperatorKeyDigest(key)
	epoch := &api.EpochKey{Epoch: 1, Digest: digest[:], Hash: hashOf(key)}
	return &api.Write{Action: &api.Write_Register{Register: &api.Register{Stake: 10, Key: epoch}}}
}

func (w *world) register(count int) []*member {
	w.t.Helper()
	members := make([]*member, count)
	inParallel(w.t, count, 64, func(i int) error {
		m := w.newMember()
		members[i] = m
		if _, err := w.submit(w.signed(w.treasury, transfer(m.key, 10), nil)); err != nil {
			return err
		}
		write := registration(m.public.Bytes())
		write.GetRegister().Key.LossMs = w.lossMs
		_, err := w.submit(w.signed(m.key, write, m.public.Bytes()))
		return err
	})
	for _, m := range members {
		w.members[string(keyfile.Public(m.key))] = m
	}
	return members
}

// spec asks 2 of 3 members for one question with four options.
func (w *world) spec(closes time.Time) *api.JobSpec {
	var own []*api.Gateway
	if len(w.genesis.Gateways) == 0 {
		own = []*api.Gateway{{Key: keyfile.Public(w.gateway), Url: "https://127.0.0.1:1"}}
	}
	return &api.JobSpec{
		Version:         records.Version,
		Gateways:        own,
		Title:           "test",
		Questions:       []*api.Question{{Text: "which?", Options: []string{"a", "b", "c", "d"}, Min: 1, Max: 1}},
		Committee:       3,
		Threshold:       2,
		Registrar:       keyfile.Public(w.treasury),
		MaxVoters:       5000,
		MaxWeight:       1000,
		MinBallots:      1,
		ClosesMs:        closes.UnixMilli(),
		KeygenWindowMs:  time.Hour.Milliseconds(),
		DecryptWindowMs: time.Hour.Milliseconds(),
		Fee:             90,
	}
}

// A play is one job, with what its members would know.
type play struct {
	*world
	job    *api.Job
	crypto *bfv.Job
	key    *bfv.Key
	total  *bfv.Ciphertext // of the votes cast so far
	// logRead is how far its gateway has read, which must be past any move of the close.
	logRead uint64
}

// request returns a job once it has its committee.
func (w *world) request(spec *api.JobSpec) *play {
	outcome := must(w.submit(w.signed(w.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)))
	p := &play{world: w, job: &api.Job{Id: outcome.Job}}
	p.await(api.Stage_STAGE_KEYGEN)
	return w.playOf(p.job)
}

func (w *world) playOf(drawn *api.Job) *play {
	p := &play{world: w, job: drawn, crypto: must(w.network.Job(drawn))}
	p.total = must(bfv.NewCiphertext(w.network.Profile, p.crypto.Params().Slots))
	return p
}

// await brings the record up to a stage.
func (p *play) await(stage api.Stage) {
	ctx, cancel := context.WithTimeout(p.ctx, 2*time.Minute)
	defer cancel()
	p.client.Watch(ctx, &api.WatchJobsRequest{Ids: []uint64{p.job.Id}}, func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			if p.job = update.Job; p.job.Stage >= stage {
				cancel()
			}
		}
		return nil
	})
	if p.job.Stage < stage || p.job.Stage == api.Stage_STAGE_FAILED && stage != p.job.Stage {
		panic(fmt.Sprintf("job %d is %s (%v), and not %s", p.job.Id, p.job.Stage.Name(), p.job.Final, stage.Name()))
	}
}

// votingTime is more than any machine needs for what comes before a close.
const votingTime = 10 * time.Minute

// close puts the clocks forward to shortly before the close, which leaves the
// replicas the time to prepare for it, and has the job sealed and summed.
func (p *play) close() {
	p.seal()
	p.sum()
}

func (p *play) seal() {
	closes := time.UnixMilli(p.job.Spec().ClosesMs)
	p.skipped.Add(int64(closes.Sub(p.now()) - 3*prepareInterval))
	eventually(p.t, "the poll is sealed", func() bool {
		if now := p.now(); now.After(closes) {
			p.asGateway.SendBeat(p.ctx, p.beat(now), true)
		}
		return p.reread().Sealed != nil
	})
	if early := closes.Sub(time.UnixMilli(p.job.Sealed.TimeMs)); early > 0 {
		p.t.Errorf("the job closed %v early", early)
	}
}

func (p *play) member(number int) *member {
	return p.members[string(p.job.Drawn.Committee[number-1].Operator)]
}

func (p *play) dealing(number int) []byte {
	var keys []*bfv.OperatorKey
	for i := range p.job.Drawn.Committee {
		keys = append(keys, p.member(i+1).public)
	}
	return must(p.crypto.Deal(number, must(records.SeatKeys(p.network.Profile, p.job.Spec(), keys))))
}

func (p *play) deal(signer ed25519.PrivateKey, dealing []byte) *api.SubmitRequest {
	return p.signed(signer, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: p.job.Id, Hash: hashOf(dealing)}}}, dealing)
}

func (p *play) dealBy(number int) *api.SubmitRequest {
	return p.deal(p.member(number).key, p.dealing(number))
}

// makeKey has the first t members deal.
func (p *play) makeKey() *play {
	for number := range p.crypto.Params().Threshold {
		must(p.submit(p.dealBy(number + 1)))
	}
	return p.fetchKey()
}

func (p *play) fetchKey() *play {
	response := must(p.client.GetJob(p.ctx, &api.GetJobRequest{Id: p.job.Id, WithKey: true}))
	p.job, p.key = response.Job, must(p.network.Poll(response.Job, response.Key)).Key
	return p
}

// encrypt returns a sum of votes with these counts.
func (p *play) encrypt(counts ...uint64) *bfv.Ciphertext {
	var seed [bfv.SeedSize]byte
	rand.Read(seed[:])
	return must(p.crypto.Encrypt(p.key, counts, seed))
}

// vote has ballots acknowledged whose sum has these counts.
func (p *play) vote(counts []uint64, serials ...uint32) *api.Bundle {
	p.total.Add(p.encrypt(counts...))
	bundle := p.bundleOf(serials...)
	must(p.asGateway.SendBundle(p.ctx, bundle, 0))
	return bundle
}

// sealedTotal is what the boxes would make of a sealed job's votes.
func (p *play) sealedTotal() *bfv.Total {
	params := p.crypto.Params()
	if params.Version == bfv.V2 {
		return must(params.TotalV2(p.total, p.job.Sealed.Withheld))
	}
	return must(params.NewTotal(intake.SealDigest(p.job), []bfv.Sum{{SlotRange: bfv.SlotRange{To: params.Slots}, Ciphertext: p.total}}))
}

// sum has the boxes offer a sealed job's total until the ledger has it.
func (p *play) sum() {
	var offers sync.WaitGroup
	defer offers.Wait()
	ctx, logged := context.WithCancel(p.ctx)
	defer logged()
	for keeper := range uint32(p.genesis.Signers) {
		request := p.summed(p, keeper+1, p.sealedTotal())
		offers.Go(func() { p.asGateway.OfferTotal(ctx, request) })
	}
	p.await(api.Stage_STAGE_DECRYPTING)
}

func (p *play) share(number int) bfv.Share { return p.shareOf(number, p.sealedTotal()) }

func (p *play) shareOf(number int, total *bfv.Total) bfv.Share {
	return must(p.prover(number).Answer(total))
}

func (p *play) prover(number int) *bfv.ShareProver {
	slices := must(p.client.GetSlices(p.ctx, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{uint32(number)}})).Slices
	return must(p.crypto.PrepareShare(p.key.Digest(), number, p.member(number).secret, slices[0]))
}

func (p *play) give(signer ed25519.PrivateKey, share bfv.Share) *api.SubmitRequest {
	give := &api.GiveShare{Job: p.job.Id, Value: share.Value, ProofHash: hashOf(share.Proof)}
	return p.signed(signer, &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}, share.Proof)
}

func (p *play) shareBy(number int) *api.SubmitRequest {
	return p.give(p.member(number).key, p.share(number))
}

func (p *play) publish(counts ...uint64) *api.SubmitRequest {
	return p.signed(p.treasury, &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: p.job.Id, Counts: counts}}}, nil)
}

func (p *play) cancel(signer ed25519.PrivateKey) *api.SubmitRequest {
	return p.signed(signer, &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: p.job.Id}}}, nil)
}

// tree opens a checkpoint with nothing but the genesis and the C2SP formats.
func (w *world) tree(checkpoint string) tlog.Tree {
	var verifiers []note.Verifier
	for i, replica := range w.genesis.Replicas {
		key := must(note.NewEd25519VerifierKey(fmt.Sprint("replica-", i+1), ed25519.PublicKey(replica.Key)))
		verifiers = append(verifiers, must(cosignature.NewVerifierForCosignatureV1(key)))
	}
	opened := must(note.Open([]byte(checkpoint), note.VerifierList(verifiers...)))
	lines := strings.Split(opened.Text, "\n")
	if lines[0] != fmt.Sprintf("quorumglass/%x", w.genesis.ID()) || len(opened.Sigs) < w.genesis.Signers {
		panic("this is not a whole checkpoint of the network: " + checkpoint)
	}
	return tlog.Tree{N: must(strconv.ParseInt(lines[1], 10, 64)), Hash: must(tlog.ParseHash(lines[2]))}
}

// byLeaf checks a proof, and returns only what must be the same in every copy of it.
func (w *world) byLeaf(proof *api.LogProof) *api.LogProof {
	w.t.Helper()
	w.events(proof)
	bare := new(api.LogProof)
	for _, leaf := range proof.Leaves {
		bare.Leaves = append(bare.Leaves, &api.LogProof_Leaf{Index: leaf.Index, Data: leaf.Data})
	}
	return bare
}

// jobByLeaf is byLeaf for the proof in a response.
func (w *world) jobByLeaf(response *api.GetJobResponse) *api.GetJobResponse {
	w.t.Helper()
	bare := proto.CloneOf(response)
	bare.Proof = w.byLeaf(response.Proof)
	return bare
}

func treeHashes(path [][]byte) (hashes []tlog.Hash) {
	for _, hash := range path {
		hashes = append(hashes, tlog.Hash(hash))
	}
	return hashes
}

// events checks a proof, and returns what it proves.
func (w *world) events(proof *api.LogProof) (events []*api.Event) {
	w.t.Helper()
	tree := w.tree(proof.Checkpoint)
	for _, leaf := range proof.Leaves {
		if err := tlog.CheckRecord(treeHashes(leaf.Path), tree.N, tree.Hash, int64(leaf.Index), tlog.RecordHash(leaf.Data)); err != nil {
			w.t.Fatalf("leaf %d: %v", leaf.Index, err)
		}
		event := new(api.Event)
		if err := proto.Unmarshal(leaf.Data, event); err != nil {
			w.t.Fatal(err)
		}
		events = append(events, event)
	}
	return events
}

// wholeLog returns every event, proven, from one replica.
func (w *world) wholeLog(replica int) (events []*api.Event) {
	w.t.Helper()
	for {
		page := must(w.client.GetLeaves(w.at(replica), &api.GetLeavesRequest{From: uint64(len(events)), Limit: reads.MaxLeavesPage})).Proof
		if len(page.Leaves) == 0 {
			return events
		}
		events = append(events, w.events(page)...)
	}
}

func (w *world) checkpoint() string {
	return must(w.client.GetCheckpoint(w.ctx, new(api.GetCheckpointRequest))).Checkpoint
}

// checkExtends fails unless a replica's log begins with that of a checkpoint.
func (w *world) checkExtends(replica int, earlier string) {
	w.t.Helper()
	old := w.tree(earlier)
	response := must(w.client.GetCheckpoint(w.at(replica), &api.GetCheckpointRequest{SinceSize: uint64(old.N)}))
	now := w.tree(response.Checkpoint)
	if err := tlog.CheckTree(treeHashes(response.Consistency), now.N, now.Hash, old.N, old.Hash); err != nil {
		w.t.Errorf("replica %d's log of %d leaves does not extend the one of %d: %v", replica+1, now.N, old.N, err)
	}
}

func wantRefusal(t testing.TB, what string, err error, want api.Reason) {
	t.Helper()
	if api.ReasonOf(err) != want {
		t.Errorf("%s: got %v, want %s", what, err, want.Name())
	}
}

func wantEqual(t testing.TB, what string, got, want proto.Message) {
	t.Helper()
	if !proto.Equal(got, want) {
		t.Errorf("%s:\n got %.600v\nwant %.600v", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}
