package rogue

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const lyingKeeper = 1

// Box has some busy polls, and then one whose total is attacked.
const busyPolls = 4

// A box is one keeper's, in place of the real one. It has no disk, and a gateway on its side.
type box struct {
	*trial.Trial
	scene *lab.Scene
	// self has the box's key.
	self, accomplice *impostor.Gateway
	// substitute returns a corrupt voter's sound ballot, in the first poll.
	substitute func() ([]byte, error)

	asked, fetchTurn atomic.Int64
	stores           [len(storeConducts)]atomic.Int64
	fetches          [len(fetchConducts)]atomic.Int64
}

// Box has one box of three lie to gateways, to the other boxes, to auditors and to the ledger.
func Box(profile string) *trial.Trial {
	const closes, members = 15, 3
	groups := []workload.Group{polls(busyPolls, 30, closes), trial.Polls(1, 4, closes+3)}
	for i := range groups {
		groups[i].Committee, groups[i].Threshold = members, members/2+1
	}
	b := &box{Trial: trial.New("dishonest-box", profile, groups...)}
	network := &b.Workload.Network
	network.Shards, network.Operators, network.Gateways = 1, members, network.Gateways+1
	b.Script.Direct, b.Script.Play = true, b.play
	return b.Trial
}

func (b *box) play(ctx context.Context, scene *lab.Scene) error {
	if err := b.takeOver(ctx, scene); err != nil {
		return err
	}
	first, err1 := newTarget(ctx, scene, 0)
	last, err2 := newTarget(ctx, scene, busyPolls)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	return errors.Join(b.stuff(ctx, first), b.forgeTotal(ctx, last), b.finishConducts(ctx, first), b.lieToAuditors(ctx))
}

func (b *box) takeOver(ctx context.Context, scene *lab.Scene) error {
	victim := scene.Network.Boxes[lyingKeeper-1]
	key, err1 := seize(scene, victim)
	accomplice, err2 := poseAsGateway(ctx, scene)
	listener, err3 := net.Listen("tcp", victim.Address)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	b.scene, b.self, b.accomplice = scene, impostor.NewGateway(ctx, scene.Network.Genesis, key), accomplice
	b.fetchTurn.Store(int64(len(fetchConducts) - 1))
	b.substitute = sync.OnceValues(func() ([]byte, error) {
		t, err := newTarget(ctx, scene, 0)
		if err != nil {
			return nil, err
		}
		return t.validBallot(0)
	})

	// It serves until the review, since the lab's own audits must meet it too.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	b.Review = func(j *check.Judgement) {
		stop()
		b.review(j)
	}
	_, handler := apiconnect.NewBoxServiceHandler(b, rpc.HandlerOptions())
	go transport.Serve(serving, transport.NewServer(handler, key), listener)
	return nil
}

// stuff needs one honest box's word for a ballot of a thousand votes.
func (b *box) stuff(ctx context.Context, t *target) error {
	illegal, err1 := t.illegalBallot()
	sound, err2 := b.substitute()
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	rows, err1 := impostor.RowsIn(t.record, illegal)
	ofAnother, err2 := b.accomplice.Store(ctx, 2, sound)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	own := b.self.Held(lyingKeeper, rows, time.Now())
	b.ExpectRefusal("it signs for a ballot of 1,000 votes, which a gateway bundles", b.accomplice.Submit(ctx, rows, own), badCertificate)
	b.ExpectRefusal("the same, signing twice", b.accomplice.Submit(ctx, rows, own, own), badCertificate)
	b.ExpectRefusal("the same, signing as another keeper too", b.accomplice.Submit(ctx, rows, own, b.self.Held(2, rows, time.Now())), badCertificate)
	b.ExpectRefusal("the same, with an honest box's word for that voter's sound ballot", b.accomplice.Submit(ctx, rows, own, ofAnother), badCertificate)
	return nil
}

// offer gives a total to every replica, and returns nil if one notes it.
func (b *box) offer(ctx context.Context, total *api.SubmitTotalRequest) error {
	var errs []error
	for replica := range b.scene.Network.Ledgers {
		errs = append(errs, b.self.OfferTotal(ctx, replica, total))
	}
	if slices.Contains(errs, nil) {
		return nil
	}
	return errs[0]
}

func anyRecord(*api.Job) bool { return true }

// await returns a poll's record once it passes a test at every replica, or has ended.
func (b *box) await(ctx context.Context, id uint64, test func(*api.Job) bool) (job *api.Job, err error) {
	for replica := 0; err == nil && replica < len(b.scene.Network.Ledgers); {
		response, _ := b.scene.Ledger.GetJob(hedge.Pin(ctx, replica), &api.GetJobRequest{Id: id}) // or it is asked again
		if job = response.GetJob(); job != nil && (test(job) || job.Stage.Final()) {
			replica++
		} else {
			err = sleep.For(ctx, 50*time.Millisecond)
		}
	}
	return job, err
}

// forgeTotal pauses an honest box over the seal, so that the ledger has just Q words: one true, and the liar's.
func (b *box) forgeTotal(ctx context.Context, t *target) error {
	total, err := impostor.FalseTotal(t.Poll, t.record)
	if err != nil {
		return err
	}
	b.ExpectRefusal("a total before the seal", b.offer(ctx, b.self.Total(lyingKeeper, t.Job.Params(), t.record, total)), tooEarly)

	b.scene.Log.Sleep(ctx, b.scene.Plan.Polls[busyPolls].Closes-1)
	pause := b.scene.Begin(workload.Pause, b.scene.Named(b.scene.Network.Boxes[2].Name))
	resume := sync.OnceFunc(pause.End)
	defer resume()
	sealed, err := b.await(ctx, t.Number, func(job *api.Job) bool { return job.Sealed != nil })
	if err != nil {
		return err
	}
	if total, err = impostor.FalseTotal(t.Poll, sealed); err != nil {
		return err
	}
	own := b.self.Total(lyingKeeper, t.Job.Params(), sealed, total)
	for range 4 {
		err = errors.Join(err, b.offer(ctx, own), sleep.For(ctx, 250*time.Millisecond))
	}
	b.ExpectRefusal("a total of 1,000 votes, in another keeper's name", b.offer(ctx, b.self.Total(3, t.Job.Params(), sealed, total)), badCertificate)
	job, readErr := b.await(ctx, t.Number, anyRecord)
	b.Expect(err == nil && job.GetClosed() == nil, "the same in its own, again and again, beside one true total", "the log has a total: %v%s", job.GetClosed() != nil, trial.Problem(err))

	resume()
	_, err = b.await(ctx, t.Number, func(job *api.Job) bool { return job.Closed != nil })
	b.ExpectRefusal("a second total, once the log has the true one", b.offer(ctx, own), api.Reason_REASON_DUPLICATE)
	return errors.Join(readErr, err)
}

// finishConducts has voters come to one more poll, if the gateways have shunned the box too long for it to answer in every way.
func (b *box) finishConducts(ctx context.Context, like *target) error {
	last, c := &b.stores[len(storeConducts)-1], b.scene.Client
	if last.Load() > 0 {
		return nil
	}
	spec := proto.CloneOf(like.record.Spec())
	spec.ClosesMs, spec.MaxVoters, spec.MaxWeight, spec.Fee, spec.MaxCharge = time.Now().Add(time.Hour).UnixMilli(), 500, 500, 0, 0
	id, err := organising.New(c).Request(ctx, b.scene.Network.Treasury, spec)
	if err != nil {
		return err
	}
	poll, err := voting.New(c).Open(ctx, id)
	for serial := uint32(0); err == nil && last.Load() == 0; serial++ {
		var data []byte
		if data, _, err = poll.Crypto().Make(organising.New(c).Issue(b.scene.Registrar, id, serial, 1), []voting.Answer{{0}}); err == nil {
			_, err = voting.New(c).Cast(ctx, data)
		}
		sleep.For(ctx, 100*time.Millisecond)
	}
	return err
}

// lieToAuditors has the ballots that the box signed for, and dropped, fetched until it has told each lie.
func (b *box) lieToAuditors(ctx context.Context) error {
	var dropped []*api.Row
	for poll := range b.scene.Plan.Polls {
		job, err := trial.Reach(ctx, b.scene, poll, api.Stage_STAGE_COMPLETE)
		if err != nil {
			return err
		}
		rows, err := b.scene.Client.Rows(ctx, job, time.Minute)
		if err != nil {
			return err
		}
		for _, row := range rows {
			if row.Holders&(1<<(lyingKeeper-1)) != 0 {
				dropped = append(dropped, row.Row)
			}
		}
	}
	if b.Expect(len(dropped) > 0, "receipts rest on its word", "%d of them", len(dropped)); len(dropped) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for turn, conduct := range fetchConducts {
		b.fetchTurn.Store(int64(turn))
		var err error
		asked, before := 0, b.fetches[turn].Load()
		for ; err == nil && (asked < len(dropped) || b.fetches[turn].Load() == before); asked++ {
			_, err = b.scene.Client.BallotsOf(ctx, []*api.Row{dropped[asked%len(dropped)]})
			sleep.For(ctx, 20*time.Millisecond) // a gateway may shun the box for seconds
		}
		b.ExpectNo(err, "asked for ballots, it "+conduct.name, fmt.Sprintf("%d times; an auditor got all %d that were asked for", b.fetches[turn].Load(), asked))
	}
	return nil
}

func (b *box) review(j *check.Judgement) {
	for turn, conduct := range storeConducts {
		times := b.stores[turn].Load()
		b.Expect(times > 0, "asked to store, it "+conduct.name, "%d times", times)
	}
	expectAudited(b.Trial, j.Polls)
}
