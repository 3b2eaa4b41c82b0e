package sim

import (
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A poll is one of the plan's, and what has become of it.
type poll struct {
	*plan.Poll
	spec   *api.JobSpec
	params *bfv.Params // nil until it has its key
	job    uint64      // zero until the request is logged
	quoted uint64      // its charge, as its request was sent
	// records has, for each milestone, the record up to there, once that has been asked for.
	milestones []evidence.Event
	records    []*api.Job

	refused, opened, seen, ended bool
	// unanswered counts the writes and the ballots that await an answer.
	unanswered int
	votes      map[string]*vote // by digest
}

func (p *poll) shard() uint32 { return p.milestones[0].GetRequested().Shard }

func (w *world) newPoll(planned *plan.Poll) *poll {
	spec := w.Spec(planned, w.clock, standingRoll)
	spec.Registrar, spec.Fee = registrar, fee
	return &poll{Poll: planned, spec: spec, unanswered: 1, votes: map[string]*vote{}}
}

func (w *world) request(pl *pool, p *poll) {
	request := history.Request{Poll: p.Index, Sent: w.seconds(), Account: "requester", Fee: fee}
	quote, _ := w.replicas[0].ledger.rules.Quote(p.spec, w.time())
	p.quoted = quote.Charge
	write := w.newWrite(requester, &api.Write{Action: &api.Write_Request{Request: p.spec}})
	settle(pl, write, func(outcome *api.Outcome, err error) {
		if revision := revisionIn(w.log, p.spec.Roll); api.ReasonOf(err) == api.Reason_REASON_STALE && revision > p.spec.RollRevision {
			// Another poll's voter has had a new pass meanwhile. The real clients read the roll again too.
			p.spec = proto.CloneOf(p.spec)
			p.spec.RollRevision = revision
			w.request(pl, p)
			return
		}
		request.Answered, request.Job = w.seconds(), outcome.GetJob()
		if err != nil {
			request.Error, p.refused = err.Error(), true
		}
		w.history.Requests = append(w.history.Requests, request)
		p.unanswered--
	})
}

// settle follows a gateway's relaying of a write, and the client that sends it again. A refusal takes Q replicas.
func settle(pl *pool, write *rulespb.Write, done func(*api.Outcome, error)) {
	conclude := func(outcome *api.Outcome, err error) {
		if api.ReasonOf(err).Retryable() {
			pl.after(askAgainAfter, func() { settle(pl, write, done) })
			return
		}
		done(outcome, err)
	}
	ask(pl, pl.home, submit(write), func(outcome *api.Outcome, err error) {
		if err == nil {
			done(outcome, nil)
			return
		}
		agreed(pl, signed(submit(write)), (*api.Outcome).GetJob, conclude)
	})
}

// moveClose asks for the close that the voters have been told of.
func (w *world) moveClose(p *poll) {
	move := &api.Move{Job: p.job, Number: 1, ClosesMs: w.clock.Time(p.Closes).UnixMilli()}
	p.unanswered++
	settle(w.organiser, w.newWrite(requester, &api.Write{Action: &api.Write_Move{Move: move}}), func(_ *api.Outcome, err error) {
		w.tracef("organiser", "has moved the close of job %d: %v", p.job, err)
		p.unanswered--
	})
}

func revisionIn(log []leaf, roll uint64) (revision uint64) {
	for _, l := range log {
		if changed := l.GetRollChanged(); changed != nil && changed.Roll == roll {
			revision++
		}
	}
	return revision
}

// replacePass raises a voter's generation. Several at once race for the roll's next revision.
func (w *world) replacePass(v *vote, done func(replaced bool)) {
	change := &api.ChangeRoll{
		Roll: w.recordAt(v.poll, w.cosigned).RollID(), Registrar: registrar, Generations: []*api.Generation{{Serial: v.who.Serial, Generation: 1}},
	}
	change.Follows = revisionIn(w.log[:w.cosigned], change.Roll)
	write := w.newWrite(registrar, &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}})
	ask(w.organiser, w.organiser.home, submit(write), func(_ *api.Outcome, err error) {
		if api.ReasonOf(err) == api.Reason_REASON_STALE {
			w.after(leastPause, func() { w.replacePass(v, done) })
			return
		}
		done(err == nil)
	})
}
