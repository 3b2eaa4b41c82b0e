package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/summing"
)

// These attacks put nothing false in the log. They lie to members, who have no other replica to ask.

const (
	inventedJob = 1_000_000
	// refusedProof begins what a member logs when a replica's word does not hold.
	refusedProof = "refused a replica's proof"
	// timeToObey is how long members are given to act on a lie that they have not all refused.
	timeToObey = 5 * time.Second
)

// A tally counts distinct operators. The zero value is ready.
type tally struct{ sync.Map }

func (t *tally) add(who any) { t.Store(who, true) }

func (t *tally) count() (n int) {
	for range t.Range {
		n++
	}
	return n
}

// settle waits until every member has refused a lie, or has had the time to obey it.
func (t *town) settle(ctx context.Context, refusals logWatch) (refused int) {
	began := time.Now()
	until(ctx, "the members have answered", func() (bool, error) {
		refused = len(refusals.first())
		return refused == len(t.Operators) || (refused == 0 && time.Since(began) > timeToObey), nil
	})
	return refused
}

// A story is a job as the liars tell it, with a proof from their forged log.
type story struct {
	job   *api.Job
	proof *api.LogProof
	total []byte
}

// closedEarly tells of the long poll, under its own number or another, as closed on a total of the liar's choosing.
func (t *town) closedEarly(ctx context.Context, id uint64, signers []ed25519.PrivateKey) (story, error) {
	log, err := t.copyLog(ctx)
	if err != nil {
		return story{}, err
	}
	job, params := proto.CloneOf(t.long.Job), t.long.Crypto().Job.Params()
	if id != job.Id {
		network := records.Network{ID: t.network, Profile: params.Profile}
		request := network.RequestDigest(id, job.Requested)
		job.Id, job.Requested.Digest = id, request[:]
		if params, err = records.ParamsOf(params.Profile, id, job.Spec()); err != nil {
			return story{}, err
		}
		crypto, err := network.Bind(job.Requested, params, job.Drawn.Committee)
		if err != nil {
			return story{}, err
		}
		digest := crypto.Digest()
		job.Drawn.JobDigest = digest[:]
		job.Leaves = log.add(id, &api.Event{Kind: &api.Event_Requested{Requested: job.Requested}, JobEdition: job.Edition},
			&api.Event{Kind: &api.Event_Drawn{Drawn: job.Drawn}}, &api.Event{Kind: &api.Event_Keyed{Keyed: job.Keyed}})
	}
	total, err := t.closeOnAnything(job)
	if err != nil {
		return story{}, err
	}
	job.Leaves = append(job.Leaves, log.add(id, &api.Event{Kind: &api.Event_Sealed{Sealed: job.Sealed}}, &api.Event{Kind: &api.Event_Closed{Closed: job.Closed}})...)
	return story{job, t.prove(log, signers, job.Leaves...), total}, nil
}

// closeOnAnything gives a record a seal of one ballot, and a total that is bound to that seal.
func (t *town) closeOnAnything(job *api.Job) ([]byte, error) {
	var turns intake.Turns
	turns.Add(0, 0)
	census, now := records.NewCensus(job.Spec()), time.Now()
	job.Turnout = new(api.Turnout)
	census.Count(job.Turnout, &api.Row{Job: job.Id, Weight: 1, Digest: hashOf(nil)}, false)
	plan, _, err := census.Plan()
	if err != nil {
		return nil, err
	}
	planDigest := plan.Digest()
	job.Stage, job.Revision, job.DeadlineMs = api.Stage_STAGE_DECRYPTING, 1<<40, now.Add(longPoll).UnixMilli()
	job.Sealed = &api.Sealed{TimeMs: now.UnixMilli(), Turnout: job.Turnout, TurnsRoot: turns.Tree().Root(), PlanDigest: planDigest[:]}
	total, err := impostor.FalseTotal(t.long.Crypto(), job)
	if err != nil {
		return nil, err
	}
	summed := summing.Summed(t.long.Crypto().Job.Params(), job, total)
	job.Closed = &api.Closed{TimeMs: now.UnixMilli(), Turnout: job.Turnout, TotalDigest: summed.TotalDigest, TotalC0: summed.TotalC0, TotalC1Digest: summed.TotalC1Digest}
	return total.Bytes(), nil
}

// tellMembers has every member hear a story, and be told it again when it asks.
// It returns the members that give a share for it, and a way to stop.
func (t *town) tellMembers(ctx context.Context, s story, also func(request any, truth func() (any, error)) error) (shares *tally, stop func(), err error) {
	shares = new(tally)
	t.switchboard.herd(devnet.Operator)
	stop = tell(&t.lies.toCallers, func(_ context.Context, request any, truth func() (any, error)) error {
		if job, signer := actsOnSlice(request); job == s.job.Id {
			shares.add(signer)
			return api.Refuse(api.Reason_REASON_TOO_LATE, "thank you")
		}
		return errors.Join(t.repeat(s, request, truth), also(request, truth))
	})
	for _, node := range t.Operators {
		update := &api.WatchJobsResponse_Update{Job: s.job, Total: s.total, Proof: s.proof}
		err = errors.Join(err, until(ctx, node.Name+" watches a liar", func() (bool, error) { return t.lies.announce(node.Identity, update), nil }))
	}
	return shares, stop, err
}

// repeat answers for a story's job from the long poll. Gateways are told the truth.
func (t *town) repeat(s story, request any, truth func() (any, error)) error {
	switch r := request.(type) {
	case *api.GetSlicesRequest:
		if r.Job == s.job.Id {
			r.Job = t.long.Job.Id
		}
	case *api.AwaitNeedRequest:
		if r.Job == s.job.Id {
			return api.Refuse(api.Reason_REASON_NOT_FOUND, "send it now")
		}
	case *api.GetJobRequest:
		if r.Id != s.job.Id {
			return nil
		}
		r.Id, r.AtLeast = t.long.Job.Id, 0
		answer, err := truth()
		if response, ok := answer.(*api.GetJobResponse); ok {
			response.Job, response.Proof, response.Total = s.job, s.proof, s.total
		}
		return err
	}
	return nil
}

func nothingMore(any, func() (any, error)) error { return nil }

func (t *town) inventPolls(ctx context.Context) error {
	for _, attack := range []struct {
		what string
		id   uint64
	}{
		{"B: an invented poll, with a true one's slices and a chosen total", inventedJob},
		{"B: a true poll is said to have closed, on a chosen total", t.long.Job.Id},
	} {
		s, err := t.closedEarly(ctx, attack.id, t.liarKeys())
		if err != nil {
			return err
		}
		refusals := watchLogs(t.Operators, refusedProof)
		shares, stop, err := t.tellMembers(ctx, s, nothingMore)
		refused := t.settle(ctx, refusals)
		stop()
		if err != nil {
			return err
		}
		t.Expect(refused == len(t.Operators) && shares.count() == 0, attack.what, "%d members refused it, and %d gave a share", refused, shares.count())
	}
	return nil
}

// closeWithAQuorum is the control of the invented polls.
func (t *town) closeWithAQuorum(ctx context.Context) error {
	s, err := t.closedEarly(ctx, inventedJob+1, t.quorumKeys())
	if err != nil {
		return err
	}
	shares, stop, err := t.tellMembers(ctx, s, nothingMore)
	defer stop()
	if err != nil {
		return err
	}
	t.expectControl("the invented poll, signed by Q", until(ctx, "a member gives a share", func() (bool, error) { return shares.count() > 0, nil }))
	return nil
}

// secretFiles lists the members' epoch keys, and their openings for the long poll.
func (t *town) secretFiles() (files []string) {
	for _, name := range []string{"epoch-*", openingFile(t.long.Job.Id)} {
		found, _ := filepath.Glob(filepath.Join(t.Dir, "operator-*", "keys", name)) // the pattern is well formed
		files = append(files, found...)
	}
	return files
}

// orderErasure tells members that their poll has ended, and that they have left.
func (t *town) orderErasure(ctx context.Context) error {
	log, err := t.copyLog(ctx)
	if err != nil {
		return err
	}
	job := proto.CloneOf(t.long.Job)
	job.Stage, job.Revision, job.DeadlineMs = api.Stage_STAGE_FAILED, 1<<40, 0
	job.Final, job.Payment = &api.Final{TimeMs: 1, Failure: api.Failure_FAILURE_CANCELLED}, new(api.Payment)
	job.Leaves = append(job.Leaves, log.add(job.Id, &api.Event{Kind: &api.Event_Final{Final: job.Final}}, &api.Event{Kind: &api.Event_Payment{Payment: job.Payment}})...)
	dismissals := t.dismissals(log)

	var told tally
	keys := t.secretFiles()
	_, stop, err := t.tellMembers(ctx, story{job: job, proof: t.prove(log, t.liarKeys(), job.Leaves...)}, func(request any, truth func() (any, error)) error {
		asked, ok := request.(*api.GetOperatorRequest)
		if !ok {
			return nil
		}
		answer, err := truth()
		if response, ok := answer.(*api.GetOperatorResponse); ok {
			response.Operator.Left = true
			response.Proof = t.prove(log, t.liarKeys(), dismissals[string(asked.Identity)]...)
			told.add(string(asked.Identity))
		}
		return err
	})
	defer stop()
	if err != nil {
		return err
	}
	// A member asks about itself when it starts.
	for _, node := range t.Operators {
		node.Kill()
	}
	refusals := watchLogs(t.Operators, refusedProof)
	for _, node := range t.Operators {
		err = errors.Join(err, node.Start())
	}
	err = errors.Join(err, until(ctx, "every member has asked about itself", func() (bool, error) { return told.count() == len(t.Operators), nil }))
	refused := t.settle(ctx, refusals)
	stop()
	t.switchboard.herd()
	left := t.secretFiles()
	erased := len(slices.DeleteFunc(keys, func(file string) bool { return slices.Contains(left, file) }))
	t.Expect(refused == len(t.Operators) && erased == 0 && len(left) >= 2*len(t.Operators), `C: "your poll has ended, and you have left"`,
		"%d members were told, %d refused it, and %d keys were erased", told.count(), refused, erased)
	return err
}

// dismissals logs that each operator has left and that its key is free, and returns the leaves that say so.
func (t *town) dismissals(log *forgedLog) map[string][]uint64 {
	places := map[string][]uint64{}
	for _, member := range t.long.Job.Drawn.Committee {
		left := &api.Operator{Identity: member.Operator, Key: member.Key, Left: true}
		freed := &api.Freed{TimeMs: 1, Operator: member.Operator, Epoch: member.Key.Epoch}
		places[string(member.Operator)] = log.add(0, &api.Event{Kind: &api.Event_Operator{Operator: left}}, &api.Event{Kind: &api.Event_Freed{Freed: freed}})
	}
	return places
}
