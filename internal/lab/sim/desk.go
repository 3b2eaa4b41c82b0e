package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/node/gateway/queue"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// aliveEvery is the time between two signs of life to a voter.
const aliveEvery = 400 * time.Millisecond

var errSendAgain error = api.Refuse(api.Reason_REASON_UNAVAILABLE, "send the ballot again")

// A desk has a gateway's cores, and the voters' requests and ballots in the order in which they came.
type desk struct {
	core    *awaited.Core
	queue   *queue.Queue[*queued]
	visits  []*visit
	ballots []*queued
}

// A visit is a ballot or its stub at a gateway.
type visit struct {
	*vote
	whole bool
	// ticketMs is the time of the earliest ticket that it shows. None here is forged.
	ticketMs int64
	hold     func(sign)
	reply    func(*api.CastResponse, error)

	seen     awaited.Sighting
	standing awaited.Standing
	hungUp   bool
}

// A sign says that a gateway holds a request. The first may say that it is late, or bring a ticket.
type sign struct {
	late     bool
	ticketMs int64
}

// A queued ballot is a gateway's to carry into the log, until it is done with.
type queued struct {
	*vote
	firstMs int64
	done    bool
}

func (g *gateway) openDesk() {
	hasRoom := func(id uint64) bool { return g.w.now-g.inTouch < intake.W && g.queue.HasRoom(g.lineOf(g.w.pollOf(id))) }
	g.core = awaited.New(awaited.Config{Voters: 1 << 17, Standstill: 2 * beatEvery, HasRoom: hasRoom, Ask: g.ask})
	g.queue = queue.New[*queued](queue.Config{Ballots: g.w.Line, Bytes: g.w.Line, Backlog: time.Second, Burst: min(g.w.Line, 64), Closed: g.core.Closed, Behind: func() bool { return false }, Swamped: func() bool { return false }})
}

func (g *gateway) lineOf(p *poll) queue.Poll { return queue.Poll{ID: p.job, Shard: p.shard()} }

func (g *gateway) visitsOf(who awaited.Voter) (visits []*visit) {
	for _, v := range g.visits {
		if v.who == who {
			visits = append(visits, v)
		}
	}
	return visits
}

func (g *gateway) ballotOf(who awaited.Voter) *queued {
	if at := slices.IndexFunc(g.ballots, func(b *queued) bool { return b.who == who }); at >= 0 {
		return g.ballots[at]
	}
	return nil
}

// arrive dates a request, and checks it once its poll is known.
func (g *gateway) arrive(v *visit) {
	if v.kind == plan.Garbage {
		v.reply(nil, api.Refuse(api.Reason_REASON_MALFORMED, "this is no ballot"))
		return
	}
	came, atMs := g.w.time(), g.pool.now().UnixMilli()
	if g.log == nil {
		atMs = 0
	}
	arrival := g.core.Arrive(v.poll.job, atMs, 0)
	check := func() {
		g.log.once(func() bool { return g.log.known(v.poll).GetKeyed() != nil }, func() {
			g.after(costPerBallot/4, func() {
				g.core.Advance(g.pool.now().UnixMilli())
				g.setTerms(v.poll, false)
				g.enter(v, max(arrival.AtMs, g.pool.timeAt(came).UnixMilli()))
				g.core.Checked(arrival)
				g.alarm.set(stepEvery)
			})
		})
	}
	if g.log == nil {
		g.unstarted = append(g.unstarted, check)
	} else {
		check()
	}
}

func (g *gateway) enter(v *visit, hereMs int64) {
	var err error
	if v.kind == plan.Forged || v.kind == plan.Ineligible {
		err = api.Refuse(api.Reason_REASON_INELIGIBLE, "the pass or the signature does not hold")
	} else if v.whole && !g.core.IsDecided(v.who) && g.ballotOf(v.who) == nil {
		if err = g.queue.Admits(g.lineOf(v.poll)); err != nil {
			g.core.TurnAway(v.who)
		}
	}
	if err == nil {
		v.seen, err = g.core.Enter(v.who, awaited.Sighting{Digest: awaited.Digest(v.row.Digest), HereMs: hereMs, FirstMs: v.ticketMs})
	}
	if err != nil {
		v.reply(nil, err)
		return
	}
	g.visits, v.standing = append(g.visits, v), g.core.Standing(v.who, v.seen.FirstMs)
	if v.standing == awaited.Timely && v.seen.HereMs < g.log.known(v.poll).ClosesMs() {
		v.hold(sign{ticketMs: v.seen.HereMs})
	} else if v.standing != awaited.Decided {
		v.hold(sign{late: v.standing == awaited.Late})
	}
	g.keepAlive(v, v.standing == awaited.Decided)
	if v.standing == awaited.Timely && v.whole && g.ballotOf(v.who) == nil {
		g.push(v)
	} else if v.standing == awaited.Timely && (!g.core.MayHaveVoted(v.who) || !g.queue.HasRoom(g.lineOf(v.poll))) {
		g.offerRoom(v)
	}
	if v.hungUp {
		g.hangUp(v)
	}
}

func (g *gateway) keepAlive(v *visit, late bool) {
	g.after(aliveEvery, func() {
		if slices.Contains(g.visits, v) {
			v.hold(sign{late: late})
			g.keepAlive(v, false)
			g.offerRoom(v)
		}
	})
}

func (g *gateway) push(v *visit) {
	b := &queued{vote: v.vote, firstMs: v.seen.FirstMs}
	if err := g.queue.Push(g.lineOf(v.poll), b, 1); err != nil {
		g.answer(v, nil, err)
		return
	}
	g.ballots = append(g.ballots, b)
	g.core.SetHand(v.who, awaited.Unproved)
	g.core.Return(v.who)
	g.lane(v.poll.shard()).alarm.set(0)
	g.cheatOn(v)
}

func (g *gateway) offerRoom(v *visit) {
	switch standing, record := g.core.Standing(v.who, v.seen.FirstMs), g.log.known(v.poll); {
	case v.whole || g.ballotOf(v.who) != nil || standing == awaited.Decided:
	case standing == awaited.Timely && g.queue.HasRoom(g.lineOf(v.poll)):
		if g.core.Return(v.who) {
			g.queue.Invite(g.lineOf(v.poll))
		}
		g.answer(v, &api.CastResponse{Room: true}, nil)
	default:
		left := time.UnixMilli(record.ClosesMs() + records.GraceMs(record.Spec())).Sub(g.pool.now())
		g.answer(v, &api.CastResponse{PauseMs: uint32(g.core.Pause(v.who, standing, left, len(g.w.gateways)).Milliseconds())}, nil)
	}
}

func (g *gateway) hangUp(v *visit) {
	if v.hungUp = true; slices.Contains(g.visits, v) {
		g.answer(v, nil, errSendAgain)
	}
}

func (g *gateway) answer(v *visit, response *api.CastResponse, err error) {
	g.visits = slices.DeleteFunc(g.visits, func(other *visit) bool { return other == v })
	g.core.Leave(v.who)
	v.reply(response, err)
}

func (g *gateway) read(leaves []leaf) {
	for _, l := range leaves {
		if p := g.w.pollOf(l.Job); p != nil {
			g.setTerms(p, l.GetKeyed() != nil)
		}
		for row, reason := range intake.Refusals(l.GetRefused()) {
			g.learn(awaited.Voter{Poll: row.Job, Serial: row.Serial, Generation: row.Generation, Weight: row.Weight}, fate{bar: reason})
		}
		for place, row := range l.Rows {
			for _, who := range g.core.Taken(row.Job, row.Serial, row.Turn, false) {
				g.settle(who, fate{receipt: receiptOf(l, place)})
			}
		}
	}
}

func (g *gateway) setTerms(p *poll, whole bool) {
	record := g.log.known(p)
	if record.GetKeyed() == nil || !g.core.SetTerms(p.job, awaited.Terms{ClosesMs: record.ClosesMs(), Ended: hasEnded(record), Whole: whole}) {
		return
	}
	g.queue.Expect(record.Requested.Shard)
	for _, b := range slices.Clone(g.ballots) {
		if b.poll == p && g.core.Standing(b.who, b.firstMs) != awaited.Timely {
			g.release(b, awaited.Empty)
		}
	}
	for _, v := range slices.Clone(g.visits) {
		if now := g.core.Standing(v.who, v.seen.FirstMs); now != awaited.Decided && now != v.standing {
			g.answer(v, nil, errSendAgain)
		}
	}
}

func (g *gateway) learn(who awaited.Voter, f fate) {
	switch {
	case f.receipt != nil:
		for _, who := range g.core.Taken(who.Poll, who.Serial, who.Turn, true) {
			g.settle(who, f)
		}
	case f.bar != api.Reason_REASON_UNSPECIFIED:
		g.core.Barred(who)
		g.settle(who, f)
	default:
		g.core.Vetted(who)
		for _, v := range g.visitsOf(who) {
			g.offerRoom(v)
		}
	}
}

func (g *gateway) settle(who awaited.Voter, f fate) {
	if b := g.ballotOf(who); b != nil {
		g.release(b, awaited.Empty)
	}
	for _, v := range g.visitsOf(who) {
		switch {
		case bytes.Equal(f.receipt.GetBallotDigest(), v.row.Digest):
			g.answer(v, &api.CastResponse{Receipt: f.receipt}, nil)
		case f.receipt != nil && g.does(Replays):
			g.answer(v, &api.CastResponse{Receipt: forgeReceipt(f.receipt, v.vote)}, nil)
		case f.receipt != nil:
			g.answer(v, nil, api.Refuse(api.Reason_REASON_ALREADY_VOTED, "another ballot has been counted"))
		case f.bar == api.Reason_REASON_TOO_LATE && v.seen.FirstMs < g.log.known(v.poll).ClosesMs():
			g.answer(v, nil, api.Refuse(api.Reason_REASON_NOT_COUNTED, "the poll ended without it"))
		default:
			g.answer(v, nil, api.Refuse(f.bar, "the ledger will never take it"))
		}
	}
}

// drop lets go of a ballot that the log has not settled.
func (g *gateway) drop(b *queued, hand awaited.Hand, refusal error) {
	g.release(b, hand)
	for _, v := range g.visitsOf(b.who) {
		if v.vote == b.vote {
			g.answer(v, nil, refusal)
		} else {
			g.answer(v, nil, errSendAgain)
		}
	}
}

func (g *gateway) release(b *queued, hand awaited.Hand) {
	b.done, g.ballots = true, slices.DeleteFunc(g.ballots, func(other *queued) bool { return other == b })
	g.core.SetHand(b.who, hand)
	g.lane(b.poll.shard()).freeSettled()
}
