package carrier

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	committee, threshold = 5, 3
	roundTrip            = 40 * time.Millisecond
)

// A rig is keeper 1's carrier, among stand-ins for its holder, two other boxes and the ledger. Every poll has one committee.
type rig struct {
	inLine, logTrails atomic.Bool
	*Carrier
	t *testing.T

	// These may be set before the first piece is sent. An answer that is not nil takes the place of the honest one.
	box    func(ctx context.Context, keeper uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error)
	ledger func(request *api.SubmitWorkRequest, try int) ([]api.Reason, error)
	keep   func(context.Context) error
	// checkTakes is how long each check waits for a processor.
	checkTakes time.Duration

	// waiting counts the waits that make the box behind.
	waiting atomic.Int64

	mu       sync.Mutex
	jobs     map[uint64]*api.Job
	changed  chan struct{}
	checks   int
	stores   map[uint32][]*api.StoreWorkRequest
	commands []*api.SubmitWorkRequest
}

func keyOf(kind string, number int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, kind, number))
	return ed25519.NewKeyFromSeed(seed[:])
}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	if testing.Short() { // as under the race detector, which itself crashes if two simulated timers fire at once (journal/ci.md)
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, jobs: map[uint64]*api.Job{}, changed: make(chan struct{}), stores: map[uint32][]*api.StoreWorkRequest{}}
		health := hedge.NewHealth(3, func(ctx context.Context, box int) error {
			_, err := r.answer(ctx, uint32(box+1), new(api.StoreWorkRequest))
			return err
		})
		r.Carrier = New(t.Context(), Config{Keeper: 1, Quorum: 2, Holder: r, Boxes: r, Health: health, Ledger: r, InLine: r.inLine.Load, Metrics: NewMetrics(""), Log: slog.New(slog.DiscardHandler)})
		go r.Run(t.Context())
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t, r)

		time.Sleep(time.Minute)
		for _, l := range []*lane{r.dealings, r.shares} {
			l.change(func(q *queue) {
				if len(q.waiting)+q.flights+q.bytes != 0 {
					t.Errorf("a queue is left as %+v", q)
				}
			})
		}
		r.rounds.mu.Lock()
		defer r.rounds.mu.Unlock()
		if len(r.rounds.open)+len(r.rounds.due)+r.rounds.expected != 0 {
			t.Errorf("%d rounds, %d results and %d batches are left", len(r.rounds.open), len(r.rounds.due), r.rounds.expected)
		}
	})
}

// open adds a poll, and returns its number.
func (r *rig) open(stage api.Stage, lockKey []byte) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	job := &api.Job{Id: uint64(len(r.jobs) + 1), Stage: stage, Requested: &api.Requested{Spec: &api.JobSpec{Threshold: threshold, LockKey: lockKey}}, Drawn: new(api.Drawn)}
	for member := range committee {
		job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: keyfile.Public(keyOf("member", member+1))})
	}
	r.jobs[job.Id] = job
	return job.Id
}

func sign(member int, w *api.Write) *api.SignedWrite {
	signed, err := records.SignWrite(keyOf("member", member), [32]byte{}, time.Now().Add(time.Hour), w)
	if err != nil {
		panic(err)
	}
	return signed
}

func decode(signed *api.SignedWrite) *api.Write {
	w, err := records.DecodeWrite(signed, [32]byte{})
	if err != nil {
		panic(err)
	}
	return w
}

// piece returns what a member has for a poll at its present stage.
func (r *rig) piece(id uint64, member int, attachment string) *api.CarryRequest {
	hash := sha256.Sum256([]byte(attachment))
	w := &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: id, Hash: hash[:]}}}
	if job, _ := r.Poll(id); job.Stage >= api.Stage_STAGE_DECRYPTING {
		w.Action = &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: id, Value: []byte{byte(member)}, ProofHash: hash[:]}}
	}
	return &api.CarryRequest{Write: sign(member, w), Attachment: []byte(attachment)}
}

// send returns at once. The member is told through heard, which may be nil.
func (r *rig) send(request *api.CarryRequest, heard func(*api.CarryResponse)) <-chan error {
	verdict := make(chan error, 1)
	go func() {
		verdict <- Report(r.t.Context(), request, func(response *api.CarryResponse) error {
			if heard != nil {
				heard(response)
			}
			return nil
		}, func(ctx context.Context, p *Progress) error { return r.Carry(ctx, request, p) })
	}()
	synctest.Wait()
	return verdict
}

func (r *rig) wantTaken(verdicts ...<-chan error) {
	r.t.Helper()
	for i, verdict := range verdicts {
		if err := <-verdict; err != nil {
			r.t.Errorf("piece %d: %v", i, err)
		}
	}
}

func (r *rig) sent() (commands []*api.SubmitWorkRequest, stores map[uint32][]*api.StoreWorkRequest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.commands), map[uint32][]*api.StoreWorkRequest{2: slices.Clone(r.stores[2]), 3: slices.Clone(r.stores[3])}
}

func (r *rig) Poll(id uint64) (*api.Job, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if job := r.jobs[id]; !job.Stage.Final() {
		return job, r.changed
	}
	return nil, r.changed
}

func (r *rig) Await(ctx context.Context, id uint64, stage api.Stage) (*api.Job, error) {
	for ctx.Err() == nil {
		r.mu.Lock()
		job := r.jobs[id]
		if r.mu.Unlock(); job.Stage >= stage {
			return job, nil
		}
		sleep.For(ctx, time.Millisecond)
	}
	return nil, ctx.Err()
}

func (r *rig) Open(_ context.Context, signed *api.SignedWrite) (*holder.Piece, error) {
	p := &holder.Piece{Signed: signed, Write: decode(signed), Signer: signed.Signer}
	id, _ := records.ContributionJob(p.Write)
	r.mu.Lock()
	defer r.mu.Unlock()
	p.Named = &api.Worked_Piece{Job: id, Member: uint32(r.jobs[id].MemberNumber(p.Signer)), Kind: api.Worked_KIND_SHARE, Hash: records.AttachmentHash(p.Write)}
	if p.Write.GetDeal() != nil {
		p.Named.Kind, p.Named.Lasting = api.Worked_KIND_DEALING, r.jobs[id].Spec().Locked()
	}
	return p, nil
}

func (r *rig) Judge(p *holder.Piece) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	job := r.jobs[p.Named.Job]
	if slices.ContainsFunc(job.Dealings, func(d *api.Dealing) bool { return d.Member == p.Named.Member }) ||
		slices.ContainsFunc(job.Shares, func(s *api.Share) bool { return s.Member == p.Named.Member }) {
		return true, nil
	}
	if len(job.Dealings)+len(job.Shares) == threshold {
		return false, api.Refuse(api.Reason_REASON_TOO_LATE, "it has enough")
	}
	return false, nil
}

func (r *rig) Check(_ context.Context, p *holder.Piece, attachment []byte) error {
	time.Sleep(r.checkTakes)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.checks++; bytes.Equal(attachment, []byte("false")) {
		return api.Refuse(api.Reason_REASON_BAD_PROOF, "it is false")
	}
	p.Attachment, p.Work = attachment, nameOf(p.Signed)
	return nil
}

func nameOf(signed *api.SignedWrite) *api.Work_Piece {
	id := records.WriteID(signed)
	return &api.Work_Piece{Write: signed, Statement: id[:]}
}

func wordOf(keeper uint32, pieces []*api.Work_Piece, word *api.WorkWord) *api.WorkWord {
	word.Keeper, word.Signature = keeper, ed25519.Sign(keyOf("box", int(keeper)), intake.Scope{}.WorkHeld(intake.WorkStoreOf(0, pieces), word))
	return word
}

func (r *rig) Keep(ctx context.Context, pieces []*holder.Piece) (*api.WorkWord, error) {
	if r.keep != nil {
		if err := r.keep(ctx); err != nil {
			return nil, err
		}
	}
	var names []*api.Work_Piece
	for _, p := range pieces {
		names = append(names, p.Work)
	}
	return wordOf(1, names, &api.WorkWord{TimeMs: time.Now().UnixMilli()}), nil
}

func (r *rig) Waiting() func() {
	r.waiting.Add(1)
	return func() { r.waiting.Add(-1) }
}

func (r *rig) Proof(_ context.Context, _ uint64, member uint32, _ []byte) ([]byte, error) {
	return fmt.Append(nil, "stored ", member), nil
}
func (r *rig) Trusts([]byte) bool                  { return true }
func (r *rig) Now() time.Time                      { return time.Now() }
func (r *rig) Key(keeper uint32) ed25519.PublicKey { return keyfile.Public(keyOf("box", int(keeper))) }

func (r *rig) LogIsComing(time.Time) bool { return r.logTrails.Load() }

func (r *rig) StoreWork(ctx context.Context, keeper uint32, _ bool, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	r.mu.Lock()
	r.stores[keeper] = append(r.stores[keeper], proto.CloneOf(request))
	r.mu.Unlock()
	return r.answer(ctx, keeper, request)
}

func (r *rig) answer(ctx context.Context, keeper uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	time.Sleep(roundTrip)
	if r.box != nil {
		if response, err := r.box(ctx, keeper, request); response != nil || err != nil {
			return response, err
		}
	}
	return signedBy(keeper, request, &api.WorkWord{TimeMs: time.Now().UnixMilli()}), nil
}

func signedBy(keeper uint32, request *api.StoreWorkRequest, word *api.WorkWord) *api.StoreWorkResponse {
	var names []*api.Work_Piece
	for _, piece := range request.Pieces {
		names = append(names, nameOf(piece.Write))
	}
	return &api.StoreWorkResponse{Word: wordOf(keeper, names, word)}
}

// SendWork fails the test for a command that a replica would refuse. The log shows the command a round trip after the answer.
func (r *rig) SendWork(_ context.Context, request *api.SubmitWorkRequest, try int) ([]api.Reason, error) {
	work := request.Work
	for i, word := range work.Words {
		holds := ed25519.Verify(r.Key(word.Keeper), intake.Scope{}.WorkHeld(intake.WorkStoreOf(0, work.Pieces), word), word.Signature)
		if !holds || (i > 0 && work.Words[i-1].Keeper >= word.Keeper) || time.Since(time.UnixMilli(word.TimeMs)) >= intake.HeldLife {
			r.t.Errorf("a command has the words %v", work.Words)
		}
	}
	if len(work.Words) != 2 || intake.CheckWork(work) != nil || proto.Size(work) > 1<<20-4<<10 {
		r.t.Errorf("a command has %d words, %d pieces and %d bytes", len(work.Words), len(work.Pieces), proto.Size(work))
	}
	r.mu.Lock()
	r.commands = append(r.commands, request)
	r.mu.Unlock()
	time.Sleep(roundTrip)
	if r.ledger != nil {
		if verdicts, err := r.ledger(request, try); verdicts != nil || err != nil {
			return verdicts, err
		}
	}
	time.AfterFunc(roundTrip, func() { r.log(work) })
	return make([]api.Reason, len(work.Pieces)+len(work.Publishes)), nil
}

func (r *rig) log(work *api.Work) {
	for _, piece := range work.Pieces {
		p, _ := r.Open(context.Background(), piece.Write)
		if taken, err := r.Judge(p); !taken && err == nil {
			r.edit(p.Named.Job, func(job *api.Job) {
				if p.Named.Kind == api.Worked_KIND_DEALING {
					job.Dealings = append(job.Dealings, &api.Dealing{Member: p.Named.Member})
				} else if job.Shares = append(job.Shares, &api.Share{Member: p.Named.Member}); len(job.Shares) == threshold {
					job.Stage = api.Stage_STAGE_PUBLISHING
				}
			})
		}
	}
	for _, publish := range work.Publishes {
		r.edit(decode(publish).GetPublish().Job, func(job *api.Job) {
			if job.Stage == api.Stage_STAGE_PUBLISHING {
				job.Stage, job.Final = api.Stage_STAGE_COMPLETE, &api.Final{Shares: job.Shares, Publisher: publish.Signer}
			}
		})
	}
}

func (r *rig) edit(id uint64, change func(*api.Job)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	job := proto.CloneOf(r.jobs[id])
	change(job)
	close(r.changed)
	r.jobs[id], r.changed = job, make(chan struct{})
}

// checked counts the pieces that have been checked so far.
func (r *rig) checked() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checks
}
