package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// This file follows package ledger's answers to calls.

type status struct {
	self, leader int
	serving      bool
	time         time.Time
}

func (r *replica) getStatus(reply func(status, error)) {
	reply(r.falseStatus(status{r.index, r.status.Leader, r.serving(), r.now()}), nil)
}

// lookUp gives an answer that is sure. Otherwise it catches up, and looks again.
func lookUp[T any](r *replica, look func() (answer T, sure bool, err error), done func(T, error)) {
	if answer, sure, err := look(); sure && r.fit() {
		done(answer, err)
		return
	}
	r.barrier(func(err error) {
		var answer T
		if err == nil {
			answer, _, err = look()
		}
		done(answer, err)
	})
}

// withJob replies with any failure, a false one included.
func withJob[T any](r *replica, id uint64, atLeast api.Stage, reply func(T, error), use func(*api.Job)) {
	var none T
	if lie := r.falseRefusal(nil); lie != nil {
		reply(none, lie)
		return
	}
	lookUp(r, func() (*api.Job, bool, error) {
		job, err := r.ledger.job(id)
		return job, (atLeast > 0 && job.GetStage() >= atLeast) || job.GetStage().Final(), err
	}, func(job *api.Job, err error) {
		if err != nil {
			reply(none, err)
			return
		}
		use(job)
	})
}

func getJob(id uint64, atLeast api.Stage) request[seat.News] {
	return func(r *replica, reply func(seat.News, error)) {
		withJob(r, id, atLeast, reply, func(job *api.Job) {
			prove(r, job.Leaves, seat.News{Heard: job, Proved: r.ledger.milestones(job)}, reply)
		})
	}
}

// getKeys is sure of its answer, since the members' keys were registered long ago.
func getKeys(r *replica, reply func(seat.News, error)) {
	lookUp(r, func() (seat.News, bool, error) { return seat.News{}, true, r.falseRefusal(nil) }, reply)
}

// sendsOn follows package ledger's unlessOutpaced. It reports whether it has done so at once.
func sendsOn[T any](r *replica, reply func(*T, error)) bool {
	sendOn := func() { reply(nil, errUnavailable) }
	if r.status.Outpaced {
		sendOn()
		return true
	}
	r.hurried = append(r.hurried, sendOn)
	return false
}

func getCheckpoint(r *replica, reply func(struct{}, error)) {
	r.barrier(func(err error) { reply(struct{}{}, err) })
}

func getFates(id uint64, serials []uint32) request[*evidence.Fates] {
	return func(r *replica, reply func(*evidence.Fates, error)) {
		if sendsOn(r, reply) {
			return
		}
		withJob(r, id, api.Stage_STAGE_DECRYPTING, reply, func(job *api.Job) {
			leaves := r.ledger.fateLeaves(job, r.shownOf(serials))
			prove(r, leaves, r.ledger.fates(job, leaves), reply)
		})
	}
}

func submitBatch(batch *rulespb.Batch) request[*evidence.Fates] {
	command := &rulespb.Command{Kind: &rulespb.Command_Batch{Batch: batch}}
	return func(r *replica, reply func(*evidence.Fates, error)) {
		if sendsOn(r, reply) {
			return
		}
		if lie := r.falseRefusal(batch); lie != nil {
			reply(nil, lie)
			return
		}
		answer := func(result rules.Result) {
			leaf, counted := result.FirstLeaf+uint64(len(result.Events))-1, result.Err == nil
			if !counted && !api.ReasonOf(result.Err).Retryable() {
				leaf, counted = r.ledger.acknowledgedBefore(batch)
			}
			if !counted {
				reply(nil, result.Err)
				return
			}
			prove(r, []uint64{leaf}, r.ledger.fates(r.ledger.jobs[batch.Job-1], []uint64{leaf}), reply)
		}
		r.commit(command, answer)
	}
}

func (l *ledger) acknowledgedBefore(batch *rulespb.Batch) (leaf uint64, found bool) {
	for _, entry := range batch.Certificate.Entries {
		leaf, found := l.marks[pass{batch.Job, entry.Serial}]
		if found && rules.SameBatch(l.leaves[leaf].GetBatch().GetCertificate(), batch.Certificate) {
			return leaf, true
		}
	}
	return 0, false
}

// commit asks the rules whether a command is worth logging, has it verified, and proposes it.
func (r *replica) commit(command *rulespb.Command, done func(rules.Result)) {
	lookUp(r, func() (*api.Outcome, bool, error) {
		outcome, err := r.ledger.rules.Check(command, nil, r.now())
		_, archived := errors.AsType[*rules.ArchivedError](err)
		return outcome, err == nil || archived, err
	}, func(outcome *api.Outcome, err error) {
		if outcome != nil || err != nil {
			done(rules.Result{Outcome: outcome, Err: err})
			return
		}
		r.compute(costToVerify(command), func() {
			r.attest(command.GetWrite(), func() { r.propose(command, done) })
		})
	})
}

// attest takes the round trip in which peers would store and attest a write's proof.
func (r *replica) attest(write *rulespb.Write, then func()) {
	if write == nil || records.AttachmentHash(write.Write) == nil || len(r.w.replicas) == 1 {
		then()
		return
	}
	r.after(2*(r.w.oneWay()+r.lag), func() { r.sync(r.chore(&r.blobWrites, then)) })
}

func submit(write *rulespb.Write) request[*api.Outcome] {
	return func(r *replica, reply func(*api.Outcome, error)) {
		if lie := r.falseRefusal(nil); lie != nil {
			reply(nil, lie)
			return
		}
		if sendsOn(r, reply) {
			return
		}
		if r.drops(write) {
			reply(new(api.Outcome), nil)
			return
		}
		r.commit(&rulespb.Command{Kind: &rulespb.Command_Write{Write: write}}, func(result rules.Result) {
			if archived, ok := errors.AsType[*rules.ArchivedError](result.Err); ok {
				result.Outcome, result.Err = archived.Answer(r.ledger.jobs[archived.Job-1], write, false) // no registrar here revokes
			}
			reply(result.Outcome, result.Err)
		})
	}
}

// signed gives only the refusals that a replica would sign, which no copy of the write can outlive.
func signed(serve request[*api.Outcome]) request[*api.Outcome] {
	return func(r *replica, reply func(*api.Outcome, error)) {
		serve(r, func(outcome *api.Outcome, err error) {
			switch {
			case err == nil || r.does(RefusesFalsely):
				reply(outcome, err)
			case !rules.Lasts(err) || !r.fit():
				reply(nil, errUnavailable)
			default:
				r.syncFloor(func() { reply(nil, err) })
			}
		})
	}
}

func awaitNeed(id uint64, stage api.Stage, member int) request[*api.AwaitNeedResponse] {
	return func(r *replica, reply func(*api.AwaitNeedResponse, error)) {
		var look func()
		look = func() {
			job, now, roundTrip := r.ledger.jobs[id-1], r.now(), r.status.RoundTrip
			switch {
			case job.Stage != stage:
				reply(new(api.AwaitNeedResponse), nil)
			case stage == api.Stage_STAGE_VOTING:
				missing := backlog.MissingAnchors(job)
				later := (missing == 1 && r.starved) || (missing > 0 && !r.backlog.AdmitAnchor(id, uint32(member), now, roundTrip, 0))
				reply(&api.AwaitNeedResponse{Missing: uint32(missing), Later: later}, nil)
			case r.backlog.Stuck(job, now) && !backlog.InTransit(job, now, roundTrip):
				reply(&api.AwaitNeedResponse{Missing: uint32(backlog.Missing(job))}, nil)
			default:
				r.after(backlog.Freshness, look)
			}
		}
		withJob(r, id, stage, reply, func(*api.Job) { look() })
	}
}

// holdsBallot reports whether a logged batch names a ballot, counted or not.
func holdsBallot(batch *api.Batch, b *vote) bool {
	return slices.ContainsFunc(batch.Certificate.Entries, func(e *api.Certificate_Entry) bool { return [32]byte(e.BallotDigest) == b.Digest })
}
