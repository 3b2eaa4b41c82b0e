package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// A place is what a gateway keeps with a ballot in line.
type place struct {
	*vote
	replies []func(*api.LogProof, error)
}

// A sending is what comes with a ballot. No ticket here is forged.
type sending struct{ isCopy, hasTicket bool }

// A word is a gateway's first answer. If it holds the poll for the ballot, that word is fresh for some time.
type word struct {
	inLine bool
	fresh  time.Duration
}

func placeOf(b *line.Ballot) *place { return b.Tag.(*place) }

func (g *gateway) cast(v *vote, sent sending, tell func(word), reply func(*api.LogProof, error)) {
	if v.kind == plan.Garbage {
		reply(nil, api.Refuse(api.Reason_REASON_MALFORMED, "this is no ballot"))
		return
	}
	g.arrive(v, g.w.time(), sent, tell, reply)
}

func (g *gateway) arrive(v *vote, arrived time.Time, sent sending, tell func(word), reply func(*api.LogProof, error)) {
	p := g.seek(v.poll.job)
	placed := func(inLine, holds bool) {
		now, said := g.w.time(), word{inLine: inLine}
		if holds {
			said.fresh = now.Sub(arrived) + seal.FreshFor(p.record.Spec(), g.pool.now())
		}
		stoodStill := now.Sub(g.lastBeat) >= seal.LapseAfter || now.Sub(g.resumed) < catchingUp
		maybeSealed := p.record.Stage > api.Stage_STAGE_VOTING || (stoodStill && g.pool.now().UnixMilli() >= p.record.Spec().ClosesMs)
		if !inLine || !maybeSealed {
			tell(said)
		}
	}
	expected := sent.hasTicket && p.record != nil
	expect := func(change int) {
		if expected {
			g.step(func(now time.Time) { g.lines.Expect(now, p.id, change) })
		}
	}
	expect(1)
	admit := func(timely bool) {
		g.after(costPerBallot/4, func() {
			g.step(func(now time.Time) { g.admit(now, timely, v, sent, placed, reply) })
			expect(-1)
		})
	}
	if p.record != nil {
		g.step(func(now time.Time) { admit(g.lines.Arrive(now, p.id)) })
		return
	}
	p.early = append(p.early, arrived)
	p.waiting = append(p.waiting, func(err error) {
		switch {
		case err == nil:
			admit(g.pool.timeAt(arrived).Before(time.UnixMilli(p.record.Spec().ClosesMs)))
		case p.sought.Before(arrived) && !api.ReasonOf(err).Retryable():
			g.arrive(v, arrived, sent, tell, reply)
		default:
			reply(nil, err)
		}
	})
}

func (g *gateway) admit(now time.Time, timely bool, v *vote, sent sending, placed func(inLine, holds bool), reply func(*api.LogProof, error)) {
	if v.kind == plan.Forged || v.kind == plan.Ineligible {
		g.lines.Reject(now, v.poll.job, timely)
		reply(nil, api.Refuse(api.Reason_REASON_INELIGIBLE, "the pass or the signature does not hold"))
		return
	}
	b, err := g.lines.Admit(now, v.poll.job, timely, &line.Ballot{
		Serial: v.Serial, Weight: v.Weight, Digest: v.Digest, Copy: sent.isCopy, Ticket: sent.hasTicket && !timely, Tag: &place{vote: v},
	})
	if voter, placed := (pass{v.poll.job, v.Serial}), err == nil && b.InLine(); placed || api.ReasonOf(err) == api.Reason_REASON_OVERLOADED {
		g.hadPlace[voter] = g.hadPlace[voter] || placed
	}
	if err != nil {
		reply(nil, err)
		return
	}
	timely = timely || b.ByMark()
	if timely && b.InLine() {
		g.cameInTime[history.Short(v.Digest[:])] = true
	}
	if !timely && sent.hasTicket {
		g.showedTicket[pass{v.poll.job, v.Serial}] = true
	}
	placeOf(b).replies = append(placeOf(b).replies, reply)
	switch {
	case timely && b.InLine() && seal.NamesVoters(v.poll.spec, now):
		g.nameVoter(v, joined, func() { placed(true, true) })
	case b.InLine() || (!timely && b.Late()):
		placed(b.InLine(), b.InLine() && !b.ByTicket())
	}
	if !timely && b.Late() && seal.NamesVoters(v.poll.spec, now) {
		g.after(seal.TicketlessAfter, func() {
			if b.Late() {
				g.nameRefused(v)
			}
		})
	}
	if timely {
		g.cheatOn(v, reply)
	}
}

// start carries out what the lines ask for. No answer comes within the call.
func (g *gateway) start(action line.Action) {
	switch a := action.(type) {
	case line.Prepare:
		g.prepare(a.Batch)
	case line.Ask:
		g.certify(a.Batch.Poll, a.Member, len(a.Batch.Ballots), func(err error) {
			g.step(func(now time.Time) { g.lines.Signed(now, a.Batch, a.Member, err) })
		})
	case line.Submit:
		g.submit(a)
	case line.LookUp:
		g.tracef("looks up %v of job %d", a.Serials, a.Poll)
		askBy(g.pool, g.pool.beforeSeal(int(a.Poll)+a.Try), getFates(a.Poll, a.Serials), func(fates *evidence.Fates, err error) {
			g.tracef("has looked up job %d: %v", a.Poll, err)
			g.step(func(now time.Time) { g.lines.LookedUp(now, a.Poll, fates, err) })
		})
	case line.Confirm:
		agreed(g.pool, getFates(a.Poll, a.Serials), a.Decides, func(fates *evidence.Fates, err error) {
			g.step(func(now time.Time) { g.lines.Confirmed(now, a.Poll, fates, err) })
		})
	case line.Answer:
		for _, reply := range placeOf(a.Ballot).replies {
			reply(g.answer(a))
		}
		g.w.checkAnswer(g, a)
		if a.Err != nil && !api.ReasonOf(a.Err).Retryable() {
			g.nameRefused(placeOf(a.Ballot).vote)
		}
	case line.Release:
		g.release(g.poll(a.Poll), a.TurnedAway)
	case line.Ticketed:
		g.ticketed = slices.DeleteFunc(g.ticketed, func(id uint64) bool { return id == a.Poll })
		if a.Any {
			g.ticketed = append(g.ticketed, a.Poll)
			g.callRound()
		}
	case line.Report:
		g.report(g.poll(a.Poll), a.Members)
	case line.Sealed:
		if g.cutOff(g.poll(a.Poll), a.Seal) {
			g.countLine(a, 0)
		}
	}
}

func (g *gateway) prepare(b *line.Batch) {
	verdicts := make([]error, len(b.Ballots))
	for i, ballot := range b.Ballots {
		if placeOf(ballot).kind == plan.Illegal {
			verdicts[i] = api.Refuse(api.Reason_REASON_BAD_PROOF, "the proof does not hold")
		}
	}
	g.compute(time.Duration(len(b.Ballots))*costPerBallot, func() {
		g.step(func(now time.Time) { g.lines.Prepared(now, b, verdicts) })
	})
}

// certify sends so many ballots over a member's stream.
func (g *gateway) certify(job uint64, number, ballots int, done func(error)) {
	key := g.poll(job).record.Drawn.Committee[number-1].Operator
	m := g.streams[slices.IndexFunc(g.w.operators, func(other []byte) bool { return bytes.Equal(other, key) })]
	if m == nil {
		g.after(0, func() { done(errBroken) })
		return
	}
	sign := func(reply func(struct{}, error)) {
		if m.dead {
			reply(struct{}{}, errBroken)
			return
		}
		m.certify(job, ballots, func(err error) { reply(struct{}{}, err) })
	}
	call(g.process, m.machine, sign, func(_ struct{}, err error) {
		if err != nil {
			g.tracef("has no signature from %s: %v", m.name, err)
		}
		done(err)
	})
}

func (g *gateway) submit(a line.Submit) {
	var votes []*vote
	for _, b := range a.Batch.Ballots {
		votes = append(votes, placeOf(b).vote)
	}
	batch := newBatch(votes, a.Signers)
	for _, b := range a.Clashing {
		batch.Clashing = append(batch.Clashing, placeOf(b).ciphertext)
	}
	first := a.Try
	if first == 0 {
		first = g.pool.home
	}
	g.tracef("submits %v of job %d with %d attached, try %d", serialsOf(votes), batch.Job, len(batch.Clashing), a.Try)
	askBy(g.pool, g.pool.beforeSeal(first), submitBatch(batch), func(fates *evidence.Fates, err error) {
		if err != nil {
			g.tracef("has a batch of job %d refused: %v", batch.Job, err)
		}
		g.step(func(now time.Time) { g.lines.Submitted(now, a.Batch, fates, err) })
	})
}

func (g *gateway) countLine(a line.Sealed, try int) {
	write := g.w.newWrite(g.key, &api.Write{Action: &api.Write_CountLine{CountLine: &api.CountLine{Job: a.Poll, Ballots: a.Left}}})
	ask(g.pool, try, submit(write), func(_ *api.Outcome, err error) {
		if err != nil && try+1 < len(g.w.replicas) {
			g.countLine(a, try+1)
		}
	})
}

func serialsOf(votes []*vote) (serials []uint32) {
	for _, v := range votes {
		serials = append(serials, v.Serial)
	}
	return serials
}
