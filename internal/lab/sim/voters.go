package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/voter"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A poll is one of the plan's, and what has become of it.
type poll struct {
	*plan.Poll
	spec   *api.JobSpec
	params *bfv.Params
	job    uint64 // zero until the request is logged
	leaves []uint64
	quoted uint64 // its charge, as its request was sent

	refused, opened, seen, ended bool
	// unanswered counts the request and the ballots that await an answer.
	unanswered int
	votes      []*vote
}

func (w *world) newPoll(planned *plan.Poll) *poll {
	group, maxWeight := planned.Group, planned.TotalWeight(planned.Serials())
	if w.OverIssued {
		maxWeight = max(planned.TotalWeight(planned.Voters)*2/3, planned.Weight(0), uint64(planned.Serials()))
	}
	spec := &api.JobSpec{
		Title:     fmt.Sprint("poll ", planned.Index),
		Questions: []*api.Question{{Text: "Which?", Options: []string{"a", "b", "c"}, Min: 1, Max: 1}},
		Committee: uint32(group.Committee), Threshold: uint32(group.Threshold),
		Registrar: registrar, Fee: fee,
		MaxVoters: uint32(planned.Serials()), MaxWeight: maxWeight, MinBallots: uint32(group.MinBallots),
		ClosesMs:       w.clock.Time(planned.Closes).UnixMilli(),
		KeygenWindowMs: int64(1000 * group.Windows.KeyGen), DecryptWindowMs: int64(1000 * group.Windows.Decrypt),
	}
	return &poll{Poll: planned, spec: spec, params: must(records.Params(profile, spec)), unanswered: 1}
}

func (w *world) request(pl *pool, p *poll) {
	request := history.Request{Poll: p.Index, Sent: w.seconds(), Account: "requester", Fee: fee}
	quote, _ := w.replicas[0].ledger.rules.Quote(p.spec, w.time())
	p.quoted = quote.Charge
	write := w.newWrite(requester, &api.Write{Action: &api.Write_Request{Request: p.spec}})
	settle(pl, write, func(outcome *api.Outcome, err error) {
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

// vote sets a poll's voters going, once its key can be had.
func (w *world) vote(p *poll) {
	opens := w.seconds()
	w.history.Opened = append(w.history.Opened, history.Opened{Poll: p.Index, At: opens})
	for number, s := range p.Submissions() {
		v := p.newVote(number, s)
		if s.Kind == plan.Resent {
			v = p.votes[s.Serial]
		}
		p.votes = append(p.votes, v)
		p.unanswered++
		cast := history.Cast{
			Poll: p.Index, Number: number, Kind: s.Kind, Serial: s.Serial, Answer: s.Answer,
			Ballot: history.Short(v.Digest[:]), Scheduled: s.Time(opens, p.Closes),
		}
		w.at(cast.Scheduled, func() { w.cast(v, cast) })
		if s.Kind == plan.Valid && w.chance(w.Revoked) {
			// Mostly while the ballot is on its way, so that either may win.
			w.at(cast.Scheduled+0.3-0.6*w.rand.Float64(), func() { w.revoke(v) })
		}
	}
}

func (w *world) revoke(v *vote) {
	revoke := &api.Revoke{Job: v.poll.job, Serials: []uint32{v.Serial}}
	pl := newPool(w.public, false)
	ask(pl, pl.home, submit(w.newWrite(registrar, &api.Write{Action: &api.Write_Revoke{Revoke: revoke}})), func(*api.Outcome, error) {})
}

// A casting follows the client's Cast.
type casting struct {
	w        *world
	vote     *vote
	cast     history.Cast
	policy   *voter.Policy
	attempts []int // the number of the latest at each gateway
	alarm    alarm
	over     bool
	// safe is set once the voter has been told that the ballot is in line, and away while they have left.
	safe, away bool
}

func (w *world) cast(v *vote, cast history.Cast) {
	cast.Sent = w.seconds()
	c := &casting{w: w, vote: v, cast: cast, attempts: make([]int, len(w.gateways))}
	c.policy = voter.New(voter.Order(v.poll.job, v.Serial, voter.LeastStripe, len(w.gateways)), voter.Link{RoundTrip: 2 * w.oneWay()})
	c.alarm = alarm{in: w.public, ring: c.step}
	c.step()
}

func (c *casting) tracef(format string, args ...any) {
	if c.w.trace != nil {
		c.w.tracef(fmt.Sprintf("voter-%d.%d", c.vote.poll.job, c.vote.Serial), "%s ballot %.6s %s", c.cast.Kind, c.cast.Ballot, fmt.Sprintf(format, args...))
	}
}

func (c *casting) step() {
	if c.over || c.away {
		return
	}
	switch step := c.policy.Step(c.w.time()); {
	case step.Refusal != nil:
		c.cast.Refusal = step.Refusal.Reason.Name()
		c.end()
	case step.Done:
		c.cast.Error = "every gateway has lied"
		c.end()
	default:
		for _, send := range step.Sends {
			c.send(send)
		}
		for _, gateway := range step.Knocks {
			c.knock(gateway)
		}
		c.alarm.setAt(step.Wake)
	}
}

func (c *casting) knock(gateway int) {
	answer := func(reply func(struct{}, error)) { reply(struct{}{}, nil) }
	call(c.w.public, c.w.gateways[gateway].machine, answer, func(struct{}, error) {
		c.policy.Knocked(gateway)
		c.step()
	})
}

func (c *casting) end() {
	c.tracef("ends: %s", cmp.Or(c.cast.Receipt, c.cast.Refusal, c.cast.Error))
	c.over, c.cast.Answered = true, c.w.seconds()
	c.w.history.Casts = append(c.w.history.Casts, c.cast)
	c.vote.poll.unanswered--
}

func (c *casting) send(send voter.Send) {
	w, to := c.w, c.w.gateways[send.Gateway].machine
	c.attempts[to.index]++
	attempt := c.attempts[to.index]
	current := func() bool { return !c.over && c.attempts[to.index] == attempt }
	c.tracef("goes to %s", to.name)
	c.cast.Try(to.name, w.seconds())
	sent := sending{send.Copy, c.cast.WasInLine()}
	sentAt := w.now
	placed := func(said word) {
		switch {
		case !current():
		case !said.inLine:
			c.tracef("is late at %s", to.name)
			c.policy.Late(to.index, w.time())
			c.step()
		default:
			c.tracef("is in line at %s", to.name)
			try := c.cast.Try(to.name, 0)
			try.InLine = cmp.Or(try.InLine, new(w.seconds()))
			c.policy.InLine(to.index, w.time())
			if w.now-sentAt < said.fresh {
				c.heldBy(to.index)
			}
			c.step()
		}
	}
	upload := func() {
		call(w.public, to, func(reply func(*api.LogProof, error)) {
			g := w.gateways[to.index]
			g.cast(c.vote, sent, func(said word) { g.send(w.public, func() { placed(said) }) }, reply)
		}, func(proof *api.LogProof, err error) {
			if current() {
				c.hear(to, proof, err, w.time())
				c.step()
			}
		})
	}
	if sent.hasTicket && w.Detour > 0 {
		w.public.after(w.Detour, upload)
	} else {
		upload()
	}
}

// heldBy notes a gateway's fresh word that it holds the poll for the ballot.
func (c *casting) heldBy(gateway int) {
	c.policy.Holds(gateway)
	if c.safe || !c.policy.Safe() {
		return
	}
	c.safe, c.away = true, c.w.VotersLeave
	c.tracef("is safe")
	if c.away {
		returns := time.UnixMilli(records.SealsBy(c.vote.poll.spec)).Sub(c.w.time())
		c.w.public.after(returns, func() { c.away = false; c.step() })
	}
}

func (c *casting) hear(from *machine, proof *api.LogProof, err error, now time.Time) {
	switch reason := api.ReasonOf(err); {
	case err == errBroken:
		c.policy.Broke(from.index, now)
	case err != nil:
		c.tracef("is refused by %s: %v", from.name, err)
		c.cast.Try(from.name, 0).Refusal = reason.Name()
		c.policy.Refused(from.index, reason, now)
	case c.w.counts(proof, c.vote):
		c.cast.Receipt = fmt.Sprint("leaf ", proof.Leaves[0].Index)
		c.end()
	default:
		c.tracef("has a false receipt from %s", from.name)
		c.policy.Lied(from.index, now)
	}
}

// counts checks a receipt as a client does.
func (w *world) counts(proof *api.LogProof, v *vote) bool {
	leaf := proof.Leaves[0].Index
	if leaf >= w.cosigned {
		return false
	}
	receipt := &api.Receipt{Job: v.poll.job, Serial: v.Serial, BallotDigest: v.Digest[:]}
	_, err := evidence.ReadReceipt(receipt, eventsAt(w.log, []uint64{leaf}))
	return err == nil
}
