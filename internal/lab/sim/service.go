package sim

import (
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// This file follows package ledger's answers to calls.

type status struct {
	self, leader int
	serving      bool
	time         time.Time
	cosigned     uint64
}

func (r *replica) getStatus(reply func(status, error)) {
	reply(r.falseStatus(status{r.index, r.status.Leader, r.serving(), r.now(), r.cosigned}), nil)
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
	if lie := r.falseRefusal(); lie != nil {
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
	lookUp(r, func() (seat.News, bool, error) { return seat.News{}, true, r.falseRefusal() }, reply)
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

func getCheckpoint(r *replica, reply func(size uint64, err error)) {
	r.barrier(func(err error) { reply(r.cosigned, err) })
}

// screen asks the rules whether a command is worth logging.
func (r *replica) screen(command *rulespb.Command, done func(*api.Outcome, error)) {
	lookUp(r, func() (*api.Outcome, bool, error) {
		outcome, err := r.ledger.rules.Check(command, rules.Stored{}, r.now())
		_, archived := errors.AsType[*rules.ArchivedError](err)
		return outcome, err == nil || archived, err
	}, done)
}

// commit screens a command, has it verified, and proposes it.
func (r *replica) commit(command *rulespb.Command, done func(rules.Result)) {
	r.screen(command, func(outcome *api.Outcome, err error) {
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
		if lie := r.falseRefusal(); lie != nil {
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
				result.Outcome, result.Err = archived.Answer(must(r.ledger.job(archived.Job)), write, false)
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

func awaitNeed(id uint64, stage api.Stage) request[*api.AwaitNeedResponse] {
	return func(r *replica, reply func(*api.AwaitNeedResponse, error)) {
		var look func()
		look = func() {
			job, now, roundTrip := must(r.ledger.job(id)), r.now(), r.status.RoundTrip
			switch {
			case job.Stage != stage:
				reply(new(api.AwaitNeedResponse), nil)
			case r.backlog.Stuck(job, now) && !backlog.InTransit(job, now, roundTrip):
				reply(&api.AwaitNeedResponse{Missing: uint32(backlog.Missing(job))}, nil)
			default:
				r.after(backlog.Freshness, look)
			}
		}
		withJob(r, id, stage, reply, func(*api.Job) { look() })
	}
}
