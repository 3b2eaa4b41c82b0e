//go:build linux

package main

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A plan is one poll's script. Its times are counted back from its close.
type plan struct {
	*Poll
	rng            *rand.Rand
	key, registrar ed25519.PrivateKey
	roll           int64 // if it is on a standing one
	half           int
	round          int
	lead, voters   int64
}

// A vote picks one of four, rates two options from 0 to 2, and gives a number up to 9.
const counters = 4 + 2*3 + 1

var questions = []*api.Question{
	{Text: "one", Options: []string{"a", "b", "c", "d"}, Min: 1, Max: 1},
	{Text: "scale", Kind: api.Question_KIND_SCALE, Options: []string{"x", "y"}, Max: 2},
	{Text: "number", Kind: api.Question_KIND_NUMBER, Max: 9},
}

const keyedInFault = "keyed-in-fault"

var groups = []string{"north", "south", "west"}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// plans has several polls close at each round's instant. The "target" is the one whose members and first gateway are struck.
func plans(rng *rand.Rand) (all []*plan) {
	window := func() int64 {
		return must(time.ParseDuration(pick(rng, strings.Split(*windows, ",")...))).Milliseconds()
	}
	add := func(round int, kind string, lead, voters int64) {
		size := pick(rng, [2]int{11, 6}, [2]int{11, 6}, [2]int{10, 6}, [2]int{5, 3}, [2]int{5, 5}, [2]int{13, 7})
		if kind == "target" || kind == "long" || kind == "rush" {
			size = [2]int{11, 6}
		}
		key := newKey()
		all = append(all, &plan{
			rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), key: key, registrar: key, round: round, lead: min(lead, closeOf(round)), voters: voters * *load / 100,
			Poll: &Poll{
				Kind: kind, Requester: public(key), N: size[0], T: size[1], Min: pick(rng, 1, 1, 3), Fee: 500 + rng.Int64N(5000),
				Groups: pick(rng, 0, 3), GroupMin: pick(rng, 2, 5, 20), KeyWin: window(), DecWin: window(), Finals: map[string]string{},
			},
		})
	}
	for r := range *rounds {
		add(r, "target", 14000+rng.Int64N(10000), 100)
		add(r, pick(rng, "plain", "plain", "plain", "empty"), 12000+rng.Int64N(25000), pick[int64](rng, 2, 10, 40, 40, 100))
		// This one is requested about the previous close, so that its key is made under that round's fault.
		add(r, keyedInFault, period.Milliseconds()+rng.Int64N(600)-300, 20)
		add(r, pick(rng, "cancel-at-close", "cancel-at-ballot", "capped"), 15000, 12)
		if *withMeeting {
			add(r, motion, period.Milliseconds()+rng.Int64N(3000), 30)
		}
		for range *rush * min(r, 1) {
			add(r, "rush", period.Milliseconds(), 12)
		}
	}
	longest := cmp.Or(retention.Milliseconds(), forever) // an open poll holds the horizon back
	add(*rounds-1, "long", longest, 100)
	add(*rounds/2, "long", longest, 100)
	return all
}

// closeOf returns a round's instant, from the start of the run.
func closeOf(round int) int64 { return 15000 + int64(round)*period.Milliseconds() }

// expiry has the writes of every other round's polls expire soon after their close.
func (p *plan) expiry() int64 {
	if p.round%2 == 0 {
		return min(p.Close+3000, now()+longLife)
	}
	return now() + longLife
}

func (w *world) play(p *plan) {
	rng := p.rng
	if p.Kind == "empty" {
		p.voters = 0
	}
	p.Close, p.MaxWeight = w.Began+closeOf(p.round), 500*(p.voters+3)
	if p.Kind == "capped" {
		p.MaxWeight = 100*p.voters + 500
	}
	sleepUntil(p.Close - p.lead)
	spec, a := w.request(p)
	defer w.record(func() { p.Close = cmp.Or(p.movedTo(), spec.ClosesMs) })
	w.record(func() { p.ID = a.Number })
	if p.ID == 0 {
		return
	}
	w.saw(Read{"jobs", a.Via, a.Sent, a.Done, p.ID, true})
	w.saw(Read{fmt.Sprint("stage/", p.ID), a.Via, a.Sent, a.Done, 1, true})
	w.saw(Read{fmt.Sprint("listed/", p.ID), a.Via, a.Sent, a.Done, 1, true})

	var group sync.WaitGroup
	defer group.Wait()
	leads := p.arrivals()
	if cancelAt := p.Close; strings.HasPrefix(p.Kind, "cancel") {
		cancelAt += rng.Int64N(60) - 45
		if p.Kind == "cancel-at-ballot" {
			cancelAt -= 1000 + rng.Int64N(5000)
		}
		leads = leads[:min(len(leads), rng.IntN(6))]
		for i := range leads {
			leads[i] = p.Close - cancelAt + rng.Int64N(120) - 30
		}
		group.Go(func() {
			sleepUntil(cancelAt)
			w.submit(w.sign(p.key, p.expiry(), &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: uint64(p.ID)}}}), &p.Cancel)
		})
	}
	slices.SortFunc(leads, func(a, b int64) int { return cmp.Compare(b, a) })

	early := 0
	if p.Old {
		if early = w.voteBeforeUpgrade(p, leads, &group); early == len(leads) {
			return
		}
	}
	b := w.openBooth(p.Poll, nil)
	if b == nil {
		return
	}
	b.revision.Store(int64(spec.RollRevision))
	if p.Kind == motion {
		b.holdMotion(p, spec.ClosesMs, leads, &group)
		return
	}
	if spec.ClosesMs != p.Close { // its voters come for the later close, whatever the answer
		at := spec.ClosesMs - lastMoment(rng)
		group.Go(func() { w.move(p, at, 1, p.Close) })
	}
	for _, onDevices := range []bool{true, false} { // those take longer to get ready
		for serial, lead := range leads {
			if serial >= early && p.hasDevice(serial, lead) == onDevices {
				b.vote(p, serial, lead, &group)
			}
		}
	}
}

// request asks for a poll of the version that the network runs.
func (w *world) request(p *plan) (*api.JobSpec, Answer) {
	w.requesting.RLock()
	defer w.requesting.RUnlock()
	p.Old = !w.isUpgraded()
	spec := p.spec()
	if p.roll != 0 {
		return spec, w.requestOnRoll(p, spec)
	}
	return spec, w.submit(w.signRequest(p, spec), &p.Answers)
}

// arrivals returns how long before the close each voter comes.
func (p *plan) arrivals() []int64 {
	rng := p.rng
	// Two voters in five come at any time, some in one burst, a few too late, and the rest in the last 8 s, ever denser.
	span := p.lead - 1000
	burst, leads := rng.Int64N(span), make([]int64, p.voters)
	for i := range leads {
		switch x := rng.Float64(); {
		case x < 0.04:
			leads[i] = -1 - rng.Int64N(1500)
		case x < 0.5:
			leads[i] = int64(10 * math.Pow(800, rng.Float64()))
		case x < 0.6:
			leads[i] = burst + rng.Int64N(100)
		default:
			leads[i] = rng.Int64N(span)
		}
	}
	return leads
}

func (p *plan) spec() *api.JobSpec {
	spec := &api.JobSpec{
		Title: p.Kind, Questions: questions, Committee: uint32(p.N), Threshold: uint32(p.T), Registrar: p.key[32:], MaxVoters: uint32(p.voters + 3), MaxWeight: uint64(p.MaxWeight),
		MinBallots: uint32(p.Min), ClosesMs: p.Close, KeygenWindowMs: p.KeyWin, DecryptWindowMs: p.DecWin, Fee: uint64(p.Fee),
	}
	if p.Groups > 0 {
		p.GroupMin = min(p.GroupMin, int(spec.MaxVoters))
		spec.Groups, spec.GroupMinimum = groups, uint32(p.GroupMin)
	}
	if p.Old {
		return spec
	}
	spec.Version, spec.Changes = 3, uint32(p.Fee%2)
	if p.Kind == "long" || (p.Kind == "plain" && p.lead > 20_000) {
		spec.ClosesMs, spec.LatestCloseMs = p.Close-4000, p.Close
	}
	if p.Kind == motion {
		p.asMotion(spec)
	}
	if p.roll != 0 {
		spec.Roll, spec.Registrar, spec.Breakdowns = uint64(p.roll), p.registrar[32:], breakdowns
	}
	if p.Groups > 0 {
		spec.Groups, spec.Breakdowns, spec.UsedBreakdowns, spec.CellMinimum = nil, breakdowns, []uint32{0}, 2
	}
	return spec
}

func (p *plan) voter(serial int) Cast {
	voter := Cast{Job: p.ID, Serial: int64(serial), Weight: pick[int64](p.rng, 1, 1, 2, 7, 500)}
	if p.Groups > 0 {
		voter.Group = pick(p.rng, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2)
	}
	return voter
}

// choose gives a voter a vote, and returns that as answers too.
func (p *plan) choose(c Cast) (Cast, [][]int) {
	one, x, y, number := p.rng.IntN(4), p.rng.IntN(3), p.rng.IntN(3), p.rng.IntN(10)
	c.Vote = make([]int64, counters)
	c.Vote[one], c.Vote[4+x], c.Vote[7+y], c.Vote[10] = 1, 1, 1, int64(number)
	return c, [][]int{{one}, {x, y}, {number}}
}

// vote makes one voter's ballots, and has them sent in one of several ways.
func (b *booth) vote(p *plan, serial int, lead int64, group *sync.WaitGroup) {
	w, rng := b.world, p.rng
	at, voter := p.Close-lead, p.voter(serial)
	if !p.hasDevice(serial, lead) {
		sleepUntil(at - 3000 - int64(serial%50)*100)
	}
	if lead > 0 && now() > p.Close {
		w.count("voters whom a busy driver made late")
	}
	pass, make := b.pass(p.registrar, voter)
	choose := func() (Cast, [][]int) { return p.choose(voter) }
	send := func(c Cast, data []byte, path string, gateway int) {
		group.Go(func() { sleepUntil(at); b.send(c, data, path, gateway) })
	}
	c, answers := choose()
	x, g := rng.Float64(), rng.IntN(len(w.gateways))
	if p.hasDevice(serial, lead) {
		d := &device{booth: b, poll: p.Poll, pass: pass, answers: answers, at: at, cast: c}
		group.Go(func() { d.vote(isSlow(serial, lead), make) })
		return
	}
	if x > 0.98 && lead > 2000 {
		after := rng.Int64N(300)
		group.Go(func() { sleepUntil(at); b.voteByCommand(c, pass, answers, after) })
		return
	}
	if x > 0.9 && b.poll.Job.Requested.Spec.Changes > 0 { // two changes of one vote, at once
		second, secondAnswers := choose()
		rival, rivalAnswers := choose()
		second.Turn, rival.Turn = 1, 1
		ballots := b.changes(p.registrar, c, answers, secondAnswers, rivalAnswers)
		group.Go(func() {
			if sleepUntil(at); b.send(c, ballots[0], "client", 0) {
				send(second, ballots[1], "client", 0)
				send(rival, ballots[2], "curl-twin", g)
			}
		})
		return
	}
	switch data := make(answers...); {
	case lead < 0 && x < 0.5:
		send(c, data, "curl-forged", g)
	case p.Kind == "plain" && p.round%2 == 1 && serial == int(p.voters/2): // rare, since its warning would hide the lack of another
		send(c, data, "curl-vanish", g)
	case x < 0.06: // two different ballots of one voter, at two gateways at once
		other, otherAnswers := choose()
		send(c, data, "curl-twin", g)
		send(other, make(otherAnswers...), pick(rng, "curl-twin", "client"), g+1)
	case x < 0.10: // one ballot at two gateways at once
		send(c, data, "curl-copy", g)
		send(c, data, "curl-copy", g+1)
	case x < 0.13: // a spoilt ballot, which must not stand in the way of the good one
		bad, spoilt := c, slices.Clone(data)
		bad.Bad = true
		spoilt[len(spoilt)/2+rng.IntN(len(spoilt)/2)] ^= 1 << rng.IntN(8)
		send(bad, spoilt, "curl", g)
		send(c, data, "client", 0)
	case x < 0.20 && (p.roll == 0 || serial%2 == p.half): // the pass is revoked while its ballot is on its way
		after := pick[int64](rng, -200, -5, 5, 15, 30, 60, 150)
		send(c, data, "client", 0)
		voteAnew := func() {}
		if !p.Old { // with the next pass, whether or not the first has voted
			next, nextAnswers := choose()
			next.Generation = 1
			_, make := b.pass(p.registrar, next)
			data := make(nextAnswers...)
			voteAnew = func() { b.send(next, data, "client", 0) }
		}
		group.Go(func() { sleepUntil(at + after); b.revoke(p, c.Serial); voteAnew() })
	case x < 0.28:
		send(c, data, "curl-stub", g)
	default:
		send(c, data, "client", 0)
	}
}
