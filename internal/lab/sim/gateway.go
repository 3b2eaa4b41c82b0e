package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// This file and lane.go follow package gateway, and have its times.
const heartbeat, checkEvery = 500 * time.Millisecond, 130 * time.Millisecond
const catchingUp, unreadyAfter = time.Second, 5 * time.Second

type gateway struct {
	*process
	key   []byte
	pool  *pool
	lines *line.Lines
	alarm alarm

	clockSet bool
	unset    []func() // what waits for that
	polls    []*heldPoll
	turn     int
	// streams has each operator's process, if it has dialled in.
	streams []*member
	// unsent has the releases that are to go to each replica.
	unsent [][]*api.KeepHoldsRequest_Released
	// answered is when each replica last did.
	answered []time.Time
	rounds
	// lastBeat is when it last spoke to the replicas, and resumed when it did so after standing still.
	lastBeat, resumed time.Time
	lastStep          time.Time
	contact           line.Contact
	// ticketed has the polls with ballots that show a ticket.
	ticketed []uint64
	// cameInTime has, for the judge, the ballots that this process put in line before their close.
	cameInTime map[string]bool
	// showedTicket has the voters who came to it afterwards, with a ticket.
	showedTicket map[pass]bool
	// hadPlace has the voters who got into its line, and as false those who only found it full.
	hadPlace map[pass]bool
	// hoard has the ballots that a dishonest gateway may use again.
	hoard []*vote
}

// A heldPoll is one that a gateway has fetched, or is fetching.
type heldPoll struct {
	id              uint64
	record          *api.Job // nil until it is fetched
	since           time.Time
	woke            time.Time // set if the gateway stood still at the close
	sought          time.Time
	early           []time.Time
	waiting         []func(error)
	release, report *api.Release
	// again is set if the watch has named it during the fetch, which may have begun before it had its key.
	again bool
}

func bootGateway(p *process) {
	w := p.w
	g := &gateway{
		process: p, key: public(w.gatewayKeys[p.index]), pool: newPool(p, true),
		lines:   line.New(line.Config{Capacity: w.Line, Workers: 1}),
		streams: make([]*member, len(w.members)), unsent: make([][]*api.KeepHoldsRequest_Released, len(w.replicas)),
		answered: make([]time.Time, len(w.replicas)), cameInTime: map[string]bool{}, showedTicket: map[pass]bool{},
		hadPlace: map[pass]bool{},
	}
	w.gateways[p.index] = g
	g.alarm = alarm{in: p, ring: func() { g.step(g.lines.Tick) }}
	g.trackLedger()
	g.pool.learnTime(leastPause, func() { g.pool.survey(func(bool) { g.setClock() }) })
	g.keepHolds()
	g.every(heartbeat, g.keepHolds)
	g.every(checkEvery, func() {
		g.pool.checkOutage()
		g.pool.checkNext()
		g.step(func(now time.Time) {
			g.lines.Starved(now, g.starved)
			g.lines.Adrift(!g.contact.Steady(w.time()))
			g.lines.Tick(now)
		})
	})
	g.pool.watch(nil, g.hear, func([]seat.News) {})
	for peer := range w.replicas {
		if len(w.replicas) > 1 {
			p.scout(peer, g.hearFromScout)
		}
	}
	g.beginToCheat()
}

func (g *gateway) step(event func(now time.Time)) {
	now := g.pool.now()
	for _, p := range g.polls {
		if p.record != nil && seal.SleptThroughClose(p.record, g.lastStep, now) {
			p.woke = now
		}
	}
	g.lastStep = now
	event(now)
	for _, action := range g.lines.Actions() {
		g.start(action)
	}
	g.pool.wake(&g.alarm, g.lines.Wake())
}

func (g *gateway) trackLedger() {
	g.pool.status(func(serving bool) {
		if !serving {
			g.after(checkEvery, g.trackLedger)
			return
		}
		g.after(heartbeat, g.trackLedger)
	})
}

func (g *gateway) setClock() {
	unset := g.unset
	g.clockSet, g.unset = true, nil
	for _, do := range unset {
		do()
	}
}

// insistOn fetches a poll that a scout has heard of, until it is refused twice.
func (g *gateway) insistOn(id uint64, refusals int) {
	p := g.seek(id)
	if p.record != nil {
		return
	}
	p.waiting = append(p.waiting, func(err error) {
		if !api.ReasonOf(err).Retryable() {
			refusals++
		}
		if err != nil && refusals < 2 {
			g.after(checkEvery, func() { g.insistOn(id, refusals) })
		}
	})
}

func (g *gateway) hearFromScout(news seat.News) {
	if news.Heard.Stage == api.Stage_STAGE_VOTING {
		g.insistOn(news.Heard.Id, 0)
	}
}

func (g *gateway) keepHolds() {
	if !g.lastBeat.IsZero() && g.w.time().Sub(g.lastBeat) >= seal.LapseAfter {
		g.resumed = g.w.time()
	}
	g.lastBeat = g.w.time()
	for replica := range g.unsent {
		g.beat(replica)
	}
}

// beat also dials anew if the replica has restarted, or missed a turn. What it says was decided before that.
func (g *gateway) beat(to int) {
	request, began := g.take(to), g.w.now
	if linked := g.answered[to].After(bigBang.Add(g.w.replicas[to].started)); linked {
		g.callHolds(to, request, func(error) {})
		if g.heardWithin(to, heartbeat*3/2) {
			return
		}
	}
	g.handshake(g.w.machines[to], func(err error) {
		if err == nil && g.w.now-began < unreadyAfter {
			g.callHolds(to, request, func(error) {})
		}
	})
}

func (g *gateway) heardWithin(replica int, d time.Duration) bool {
	return g.w.time().Sub(g.answered[replica]) <= d
}

func (g *gateway) take(to int) *api.KeepHoldsRequest {
	request := &api.KeepHoldsRequest{Released: g.unsent[to], Ticketed: slices.Clone(g.ticketed), Process: uint64(g.started)}
	g.unsent[to] = nil
	return request
}

func (g *gateway) callHolds(to int, request *api.KeepHoldsRequest, answered func(error)) {
	keep := func(reply func([]uint64, error)) { g.w.replicas[to].keepHolds(g.key, request, reply) }
	call(g.process, g.w.machines[to], keep, func(awaited []uint64, err error) {
		if err == nil {
			g.answered[to] = g.w.time()
			g.contact.Answered(g.w.time())
		}
		answered(err)
		for _, id := range awaited {
			if p := g.seek(id); p.release != nil || p.report != nil {
				g.queue(to, p)
			}
		}
	})
}

func (g *gateway) queue(replica int, p *heldPoll) {
	said := &api.KeepHoldsRequest_Released{Job: p.id, Release: cmp.Or(p.release, p.report), Report: p.release == nil}
	if seal.Restarted(p.record, p.release.GetServingSinceMs()) {
		said.RestartedMs = p.since.UnixMilli()
	}
	g.unsent[replica] = append(g.unsent[replica], said)
}

func (g *gateway) release(p *heldPoll, turnedAway uint32) {
	if p.record.Stage > api.Stage_STAGE_VOTING || p.release != nil || g.does(HoldsForEver) {
		return
	}
	g.tracef("releases job %d", p.id)
	var unreached []int
	for operator, m := range g.streams {
		if number := p.record.MemberNumber(g.w.operators[operator]); number > 0 && m == nil && g.contact.Steady(g.w.time()) {
			unreached = append(unreached, number)
		}
	}
	p.release = g.w.seals.Release(g.w.gatewayKeys[g.index], p.record, turnedAway, g.servingSince(p), unreached...)
	g.tell(p)
}

func (g *gateway) servingSince(p *heldPoll) time.Time {
	if !p.woke.IsZero() {
		return seal.ServingSince(p.record, p.woke, p.woke)
	}
	return seal.ServingSince(p.record, g.pool.timeAt(bigBang.Add(g.started)), p.since)
}

func (g *gateway) report(p *heldPoll, members []int) {
	g.tracef("reports members %v of job %d", members, p.id)
	p.report = g.w.seals.Report(g.w.gatewayKeys[g.index], p.record, members...)
	g.tell(p)
}

func (g *gateway) tell(p *heldPoll) {
	for replica := range g.unsent {
		g.queue(replica, p)
	}
	g.keepHolds()
}

func (g *gateway) poll(id uint64) *heldPoll {
	if at := slices.IndexFunc(g.polls, func(p *heldPoll) bool { return p.id == id }); at >= 0 {
		return g.polls[at]
	}
	return nil
}

func (g *gateway) seek(id uint64) *heldPoll {
	if p := g.poll(id); p != nil {
		return p
	}
	p := &heldPoll{id: id, sought: g.w.time()}
	g.polls = append(g.polls, p)
	g.turn++
	if first := g.turn; g.clockSet {
		g.fetch(p, first)
	} else {
		g.unset = append(g.unset, func() { g.fetch(p, first) })
	}
	return p
}

func (g *gateway) fetch(p *heldPoll, first int) {
	keyed := func(r *replica, reply func(*api.Job, error)) {
		getJob(p.id, api.Stage_STAGE_VOTING)(r, func(news seat.News, err error) {
			if err == nil && news.Proved.Keyed == nil {
				err = api.Refuse(api.Reason_REASON_TOO_EARLY, "the poll has no key")
			}
			reply(news.Proved, err)
		})
	}
	askBy(g.pool, route{first: first, haste: sealPatience, agreeing: g.w.genesis.Signers}, keyed, func(record *api.Job, err error) {
		if err != nil && p.again {
			p.again = false
			g.fetch(p, first+1)
			return
		}
		if err == nil {
			g.step(func(now time.Time) { g.open(now, p, record) })
		} else {
			g.tracef("cannot fetch job %d: %v", p.id, err)
			g.polls = slices.DeleteFunc(g.polls, func(other *heldPoll) bool { return other == p })
		}
		for _, fetched := range p.waiting {
			fetched(err)
		}
	})
}

func (g *gateway) open(now time.Time, p *heldPoll, record *api.Job) {
	g.tracef("opens job %d", p.id)
	p.record, p.since = record, now
	spec := record.Spec()
	var early []time.Time
	for _, arrived := range p.early {
		early = append(early, g.pool.timeAt(arrived))
	}
	g.lines.Open(now, line.Poll{
		ID: p.id, Members: int(spec.Committee), Threshold: int(spec.Threshold),
		Closes: time.UnixMilli(spec.ClosesMs), SealsBy: time.UnixMilli(records.SealsBy(spec)), MaxWeight: spec.MaxWeight,
		MinBallots: int(spec.MinBallots),
		Place:      records.GatewayIndex(record.Requested.Gateways, g.key), Gateways: len(record.Requested.Gateways),
		KeptUntil: time.UnixMilli(cmp.Or(record.Final.GetTimeMs(), spec.ClosesMs)).Add(g.w.genesis.Retention()),
		Restarted: seal.Restarted(record, g.servingSince(p).UnixMilli()),
	}, early)
	for operator, m := range g.streams {
		if number := record.MemberNumber(g.w.operators[operator]); number > 0 {
			g.lines.Member(now, p.id, number, m != nil)
		}
	}
	if record.Stage > api.Stage_STAGE_VOTING {
		g.hearOfEnd(now, p, record)
	}
}

func (g *gateway) hear(news seat.News) {
	switch job, p := news.Heard, g.poll(news.Heard.Id); {
	case job.Stage == api.Stage_STAGE_VOTING:
		g.seek(job.Id).again = p != nil
	case job.Stage > api.Stage_STAGE_VOTING && p != nil && p.record != nil:
		g.step(func(now time.Time) { g.hearOfEnd(now, p, job) })
	}
}

func (g *gateway) hearOfEnd(now time.Time, p *heldPoll, record *api.Job) {
	g.lines.Ended(now, p.id, g.cutOff(p, record.Sealed))
}

func (g *gateway) cutOff(p *heldPoll, sealed *api.Sealed) bool {
	holds := sealed.GetHolds()
	return g.index < len(holds) && holds[g.index].Release == nil && p.since.UnixMilli() < p.record.Spec().ClosesMs
}

// accept takes a member's stream.
func (g *gateway) accept(m *member) {
	g.setStream(m.index, m)
	g.mourn(m.process, func() {
		if g.streams[m.index] == m {
			g.setStream(m.index, nil)
		}
	})
}

func (g *gateway) setStream(operator int, m *member) {
	g.streams[operator] = m
	g.step(func(now time.Time) {
		for _, p := range g.polls {
			if number := p.record.MemberNumber(g.w.operators[operator]); number > 0 {
				g.lines.Member(now, p.id, number, m != nil)
			}
		}
	})
}
