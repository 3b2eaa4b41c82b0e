package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	policy "github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// vote sets a poll's voters and its organiser going, once its key can be had.
func (w *world) vote(p *poll) {
	opens := w.seconds()
	w.history.Opened = append(w.history.Opened, history.Opened{Poll: p.Index, At: opens})
	p.params = must(records.ParamsOf(profile, p.job, p.spec))
	if w.Moved != 0 {
		w.at(w.MoveAt(p.Poll), func() { w.moveClose(p) })
	}
	var votes []*vote
	for number, e := range w.Errands(p.Poll, opens) {
		v := p.newVote(e.First)
		if e.First.Kind == plan.Resent {
			v = votes[e.First.Serial]
		}
		votes = append(votes, v)
		w.cast(v, e.First, e.Changes)
		if !e.Revoked {
			continue
		}
		p.unanswered++
		w.at(e.RevokedAt, func() {
			w.replacePass(votes[number], func(replaced bool) {
				if p.unanswered--; replaced && e.Again != nil {
					w.cast(p.newVote(*e.Again), *e.Again, nil)
				}
			})
		})
	}
}

// A casting carries out what package casting decides for one ballot.
type casting struct {
	w       *world
	vote    *vote
	cast    judge.Cast
	changes []judge.Cast
	policy  *policy.Policy
	open    []*sending
	alarm   alarm
	over    bool
}

// A sending is a request that the voter has not hung up on.
type sending struct {
	policy.Request
	visit *visit
}

// cast sends a ballot when it is due, and then each change once its parent has a receipt.
func (w *world) cast(v *vote, cast judge.Cast, changes []judge.Cast) {
	v.poll.unanswered++
	w.at(cast.Scheduled, func() {
		cast.Sent, cast.Ballot = w.seconds(), history.Short(v.row.Digest)
		c := &casting{w: w, vote: v, cast: cast, changes: changes}
		c.alarm = alarm{in: w.public, ring: c.step}
		c.begin()
	})
}

// begin sends all of a poll's voters to one gateway first, as the real order does in so small a poll.
func (c *casting) begin() {
	w := c.w
	order := w.rand.Perm(len(w.gateways))
	first := slices.Index(order, (c.vote.poll.Index+1)%len(order))
	order[0], order[first] = order[first], order[0]
	earliest, _ := c.vote.poll.spec.CloseRange()
	c.policy = policy.New(policy.Config{Order: order, Closes: time.UnixMilli(earliest), RoundTrip: 2 * w.oneWay(), Upload: w.Upload})
	c.step()
}

func (c *casting) tracef(format string, args ...any) {
	if c.w.trace != nil {
		c.w.tracef("voter-"+judge.VotersOf([]*api.Row{c.vote.row})[0], "%s ballot %.6s %s", c.cast.Kind, c.cast.Ballot, fmt.Sprintf(format, args...))
	}
}

func (c *casting) step() {
	if c.over {
		return
	}
	switch step := c.policy.Step(c.w.time()); {
	case step.Refusal != nil:
		c.conclude(step.Refusal)
	case step.Done:
		c.cast.Error = "every gateway has lied"
		c.end()
	default:
		for _, request := range step.Sends {
			c.send(request)
		}
		c.alarm.setAt(step.Wake)
	}
}

// provable has the refusals that the log can bear out.
var provable = []api.Reason{api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_REVOKED, api.Reason_REASON_TOO_LATE, api.Reason_REASON_NOT_COUNTED}

func (c *casting) conclude(verdict *policy.Refusal) {
	switch canProve := slices.Contains(provable, verdict.Reason); {
	case canProve && c.askTheLog():
	case canProve && (verdict.Lone || verdict.Reason == api.Reason_REASON_ALREADY_VOTED):
		c.hangUp(func(*sending) bool { return true })
		c.over = true
		c.w.after(askAgainAfter, func() { c.over = false; c.begin() })
	default:
		c.cast.Refusal = verdict.Reason.Name()
		c.end()
	}
}

// askTheLog stands in for the proof that a voter demands with a refusal. It reports whether that ends the matter.
func (c *casting) askTheLog() bool {
	w, v := c.w, c.vote
	switch f, record := w.fateAt(v.who, w.cosigned), w.recordAt(v.poll, w.cosigned); {
	case w.counts(f.receipt, v):
		c.cast.Receipt = fmt.Sprint("leaf ", f.receipt.Row.Leaf)
	case f.receipt != nil:
		c.cast.Refusal = api.Reason_REASON_ALREADY_VOTED.Name()
	case f.bar == api.Reason_REASON_TOO_LATE && (c.cast.WasInLine() || slices.ContainsFunc(c.cast.Tries, saidNotCounted)):
		c.cast.Refusal = api.Reason_REASON_NOT_COUNTED.Name()
	case f.bar == api.Reason_REASON_TOO_LATE, f.bar == api.Reason_REASON_REVOKED && (hasEnded(record) || !w.Standing):
		c.cast.Refusal = f.bar.Name()
	default:
		return false
	}
	c.end()
	return true
}

func saidNotCounted(try history.Try) bool { return try.Refusal == api.Reason_REASON_NOT_COUNTED.Name() }

func (c *casting) end() {
	w, p := c.w, c.vote.poll
	c.tracef("ends: %s", cmp.Or(c.cast.Receipt, c.cast.Refusal, c.cast.Error))
	c.hangUp(func(*sending) bool { return true })
	c.over, c.cast.Answered = true, w.seconds()
	w.casts = append(w.casts, c.cast)
	if p.unanswered--; c.cast.Receipt != "" && len(c.changes) > 0 {
		w.cast(p.newVote(c.changes[0]), c.changes[0], c.changes[1:])
	}
}

func (c *casting) hangUp(on func(*sending) bool) {
	c.open = slices.DeleteFunc(c.open, func(s *sending) bool {
		if g := c.w.gateways[s.Gateway]; on(s) {
			c.w.transmit(c.w.public.machine, g.machine, func() {
				g := c.w.gateways[s.Gateway]
				g.do(func() { g.hangUp(s.visit) })
			})
		}
		return on(s)
	})
}

func (c *casting) send(request policy.Request) {
	w, to := c.w, c.w.gateways[request.Gateway].machine
	c.hangUp(func(s *sending) bool { return s.Request == request })
	s := &sending{request, &visit{vote: c.vote, whole: !request.Stub, ticketMs: awaited.Never}}
	for _, ticket := range c.cast.Tickets {
		s.visit.ticketMs = min(s.visit.ticketMs, ticket.TimeMs)
	}
	c.open = append(c.open, s)
	c.tracef("goes to %s, as a stub: %v", to.name, request.Stub)
	c.cast.Try(to.name, w.seconds())
	if request.Stub {
		c.deliver(s, 0)
	} else {
		c.deliver(s, w.Upload)
	}
}

// deliver has a request come whole after some time. Until then, its bytes keep a voter who shows a ticket awaited.
func (c *casting) deliver(s *sending, left time.Duration) {
	w, to := c.w, c.w.gateways[s.Gateway].machine
	if !slices.Contains(c.open, s) {
		return
	}
	if g := w.gateways[s.Gateway]; left > 0 {
		if s.visit.ticketMs != awaited.Never {
			w.public.send(g.process, func() { g.core.Heard(c.vote.who) })
		}
		w.after(min(left, aliveEvery), func() { c.deliver(s, left-aliveEvery) })
		return
	}
	call(w.public, to, func(reply func(*api.CastResponse, error)) {
		g := w.gateways[to.index]
		s.visit.reply, s.visit.hold = reply, func(said sign) { g.send(w.public, func() { c.held(s, said) }) }
		g.arrive(s.visit)
	}, func(response *api.CastResponse, err error) {
		if at := slices.Index(c.open, s); at >= 0 {
			c.open = slices.Delete(c.open, at, at+1)
			c.hear(s.Request, response, err)
			c.step()
		}
	})
}

func (c *casting) held(s *sending, said sign) {
	if !slices.Contains(c.open, s) {
		return
	}
	if said.late {
		c.policy.Late(s.Request, c.w.time())
	} else {
		c.policy.Held(s.Request, c.w.time())
	}
	if giver := c.w.gateways[s.Gateway].name; said.ticketMs != 0 && c.cast.Keep(judge.Ticket{Gateway: giver, TimeMs: said.ticketMs}, c.w.seconds()) {
		c.tracef("has a ticket of %s", giver)
		c.policy.Ticketed()
	}
	c.step()
}

func (c *casting) hear(from policy.Request, response *api.CastResponse, err error) {
	now, name := c.w.time(), c.w.gateways[from.Gateway].name
	switch reason := api.ReasonOf(err); {
	case err == errBroken:
		c.policy.Broke(from, now)
	case err != nil:
		c.tracef("is refused by %s: %v", name, err)
		c.cast.Try(name, 0).Refusal = reason.Name()
		if reason == api.Reason_REASON_OVERLOADED {
			c.w.overloaded++
		}
		if c.policy.Refused(from, reason, now); slices.Contains(provable, reason) {
			c.askTheLog()
		}
	case response.Room:
		c.policy.Room(from.Gateway, now)
	case response.PauseMs > 0:
		c.policy.Paused(from.Gateway, time.Duration(response.PauseMs)*time.Millisecond, now)
	case c.w.counts(response.Receipt, c.vote):
		c.cast.Receipt = fmt.Sprint("leaf ", response.Receipt.Row.Leaf)
		c.end()
	default:
		c.tracef("has a false receipt from %s", name)
		c.policy.Lied(from.Gateway)
	}
}

// counts checks a receipt as a client does.
func (w *world) counts(receipt *api.Receipt, v *vote) bool {
	if !bytes.Equal(receipt.GetBallotDigest(), v.row.Digest) || receipt.Row.Leaf >= w.cosigned {
		return false
	}
	_, err := evidence.ReadReceipt(receipt, []evidence.Event{w.log[receipt.Row.Leaf].Event})
	return err == nil
}
