// Package voter decides to which of a poll's gateways a ballot is sent, and when.
// It has no I/O, clock or goroutine, so the Go client and a simulation run the same
// code. docs/casting.md specifies it, and testdata holds the vectors by which
// another language's version is checked.
package voter

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

const (
	// leastPatience is how long a gateway has to say "in line", on a perfect link.
	leastPatience = 400 * time.Millisecond
	// receiptWait is how long a ballot is in line at only one gateway, on a perfect link. On any
	// other it is longestAlone at most, since a seal waits only so long for its ticket.
	receiptWait, longestAlone = time.Second, 1400 * time.Millisecond
	// ticketTravel is how long a ticket may take, from the ballot's arrival at one gateway to its own at
	// another. A seal waits 3.4 s for it. What a slow link or answer uses up is taken from the wait for a receipt.
	ticketTravel = 3 * time.Second
	// renewAfter is how long "in line" is believed, unless the gateway says it
	// again: one that lost its power closes no connection.
	renewAfter = 10 * time.Second
	// widenEvery adds one more gateway, in case those that say "in line" all lie.
	widenEvery = 30 * time.Second
	// returnAfter is how soon a gateway that had no room is tried again, if others call the ballot late.
	returnAfter = time.Second
	// When all gateways fail, each is tried about once in longestRound.
	leastPause, longestRound = 50 * time.Millisecond, 2 * time.Second
	// longestDelay bounds a link's two measures, which a gateway can make worse.
	longestDelay = 4 * time.Second
)

// A Link is what has been measured of the voter's connection. Zero means fast.
type Link struct {
	RoundTrip time.Duration
	// Upload is how long one ballot would take to leave, with the link to itself.
	Upload time.Duration
}

// A Policy sees one ballot through. It knows nothing of any other ballot's luck.
// Tell it what each gateway says, and call Step at first, after each such event, and
// when the last step says. A valid receipt ends the matter, so it is never told of one.
type Policy struct {
	link     Link
	race     hedge.Race
	attempts []attempt // by gateway
	knocks   []knock   // likewise

	// wasInLine is set once a gateway has said so, and ticketAt is when the others should then see its ticket.
	wasInLine bool
	ticketAt  time.Time
	// secondAt is when the ballot should have a second place, once it has one.
	secondAt time.Time
	// patientUntil is set when a gateway that had the ballot says that the poll has ended.
	patientUntil time.Time
	refusals     []Refusal
	// hopeAt is when there was last a reason to doubt a refusal, or the first one came.
	hopeAt time.Time
}

// An attempt is the latest sending to one gateway.
type attempt struct {
	number int // from 1
	// silences counts the earlier ones that ran out of time with no word.
	silences int
	// Placed means that the gateway has the ballot, and inLine that it came in time.
	open, placed, inLine bool
	isCopy               bool
	// hasTicket is set if it was sent after some gateway had said "in line".
	hasTicket bool
	// holds is set if its gateway keeps the poll open for it.
	holds bool
	// sent is when it began, and expires when its place is no longer believed.
	sent, expires time.Time
	// early is set if its gateway was first sent the ballot before any had placed it.
	early bool
	// returns is set if it is early, and was refused for want of room.
	returns time.Time
}

// A Step is what the voter must do now.
type Step struct {
	Sends []Send
	// Knocks has the gateways to make a small request of. Call [Policy.Knocked] when that ends, in whatever way.
	Knocks []int
	// Wake is when to call Step again, if nothing has happened by then.
	Wake time.Time
	// Done means that there will be no receipt. Refusal then says why, unless
	// every gateway has lied.
	Done    bool
	Refusal *Refusal
}

// A Send is an order to send the ballot, with the tickets that it has. It ends any earlier attempt at that
// gateway: hang up on it, and report nothing more of it.
type Send struct {
	Gateway int
	// Copy means that the ballot is in line at another gateway, or may be, and that one should go first.
	Copy bool
}

// A Refusal is a gateway's lasting no.
type Refusal struct {
	Gateway int
	Reason  api.Reason
	// Lone is set in a verdict that none of the poll's other gateways has borne out.
	Lone bool
}

// New returns the policy for one ballot, given its voter's [Order] of at least one gateway.
func New(order []int, link Link) *Policy {
	gateways := len(order)
	p := &Policy{
		link:     Link{min(link.RoundTrip, longestDelay), min(link.Upload, longestDelay)},
		attempts: make([]attempt, gateways),
		knocks:   make([]knock, gateways),
		race: hedge.Race{
			LeastPause:   leastPause,
			LongestPause: (longestRound / time.Duration(gateways)).Truncate(time.Millisecond),
		},
	}
	p.race.Enter(order...)
	return p
}

// InLine notes that a gateway has put the ballot in line.
func (p *Policy) InLine(gateway int, now time.Time) {
	setsOutBy := p.attempts[gateway].sent.Add(p.link.Upload + ticketTravel - 2*p.link.RoundTrip)
	alone := max(0, min(receiptWait+2*p.link.RoundTrip, longestAlone, setsOutBy.Sub(now)))
	p.place(gateway, now, alone)
	p.attempts[gateway].inLine = true
	p.wasInLine, p.ticketAt = true, cmp.Or(p.ticketAt, now.Add(alone))
}

// WasInLine notes, before the first step, that the ballot has a ticket from an earlier casting.
func (p *Policy) WasInLine() { p.wasInLine = true }

// expiry returns when an open attempt has had its time.
func (p *Policy) expiry(a attempt) time.Time {
	switch {
	case !a.placed:
		// Uploads share the link, and each that runs out of time shows that it may be slower than was measured.
		return a.sent.Add(p.silenceLimit() * time.Duration((1+a.silences)*p.uploads()))
	case !a.inLine && !a.hasTicket && p.wasInLine && p.ticketAt.Before(a.expires) && p.lines() < 2:
		// The gateway has called the ballot late, and would count it if it saw its ticket.
		return p.ticketAt
	}
	return a.expires
}

// expired returns the first gateway whose attempt has had its time, or -1.
func (p *Policy) expired(now time.Time) int {
	return slices.IndexFunc(p.attempts, func(a attempt) bool { return a.open && !now.Before(p.expiry(a)) })
}

// uploads counts the attempts that may still be on their way.
func (p *Policy) uploads() (n int) {
	for _, a := range p.attempts {
		if a.open && !a.placed {
			n++
		}
	}
	return n
}

// lines counts the gateways that have the ballot in line, or that it is on its way to with a ticket.
func (p *Policy) lines() (n int) {
	for _, a := range p.attempts {
		if a.inLine || (a.open && !a.placed && a.hasTicket) {
			n++
		}
	}
	return n
}

// Late notes that a gateway had the ballot only after the close, and will answer at
// the seal. That may be false, so it is no reason to wait before trying a second.
// But to go on round all the rest would load them most when they have most to do.
func (p *Policy) Late(gateway int, now time.Time) { p.place(gateway, now, 0) }

func (p *Policy) place(gateway int, now time.Time, alone time.Duration) {
	a := &p.attempts[gateway]
	a.open, a.placed, a.expires = true, true, now.Add(renewAfter*time.Duration(min(a.number, 6)))
	p.race.Answered(gateway)
	p.secondAt = cmp.Or(p.secondAt, now.Add(alone))
}

// Renewed notes that a gateway has said again that the ballot has its place.
func (p *Policy) Renewed(gateway int, now time.Time) {
	if a := &p.attempts[gateway]; a.placed && a.expires.Before(now.Add(renewAfter)) {
		a.expires = now.Add(renewAfter)
	}
}

// Broke notes that an attempt ended with no word from the gateway itself.
func (p *Policy) Broke(gateway int, now time.Time) {
	p.end(gateway, now)
	p.race.Failed(gateway, now)
}

// Refused notes a gateway's own refusal, whether or not it may pass.
func (p *Policy) Refused(gateway int, reason api.Reason, now time.Time) {
	if reason.Retryable() || len(p.refusals) == 0 {
		p.hopeAt = now
	}
	if a := &p.attempts[gateway]; a.early && reason == api.Reason_REASON_OVERLOADED {
		a.returns = now.Add(returnAfter)
	}
	if reason.Retryable() {
		p.Broke(gateway, now)
		return
	}
	if p.attempts[gateway].placed && gist(reason) == api.Reason_REASON_TOO_LATE {
		p.patientUntil = now.Add(p.silenceLimit())
	}
	p.end(gateway, now)
	p.race.Drop(gateway)
	p.refusals = append(p.refusals, Refusal{Gateway: gateway, Reason: reason})
}

// Lied notes that a gateway's answer failed its check. It is not asked again.
func (p *Policy) Lied(gateway int, now time.Time) {
	p.end(gateway, now)
	p.race.Drop(gateway)
}

func (p *Policy) end(gateway int, now time.Time) {
	a := &p.attempts[gateway]
	if a.placed {
		p.hopeAt = now
	}
	a.open, a.placed, a.inLine = false, false, false
}

// Step returns what to do at a time.
func (p *Policy) Step(now time.Time) (step Step) {
	if refusal, done := p.verdict(now); done {
		return Step{Done: true, Refusal: refusal}
	}
	for gateway := p.expired(now); gateway >= 0; gateway = p.expired(now) {
		if !p.attempts[gateway].placed {
			p.attempts[gateway].silences++
			p.Broke(gateway, now)
			continue
		}
		p.end(gateway, now)
		step.Sends = append(step.Sends, p.askAgain(gateway, now))
	}
	for gateway, a := range p.attempts {
		if p.mustReturn(a) && !now.Before(a.returns) {
			step.Sends = append(step.Sends, p.askAgain(gateway, now))
		}
	}
	p.race.Want, step.Wake = p.places(now)
	for {
		p.race.Patience = p.patience()
		gateway, ok := p.race.NextOf(now, p.mayTry)
		if !ok {
			break
		}
		step.Sends = append(step.Sends, p.send(gateway, now))
	}
	if p.race.Short(now) {
		step.Knocks = p.knock()
	}
	step.Wake = hedge.Sooner(now, step.Wake, p.race.Wake(now))
	for _, a := range p.attempts {
		if a.open {
			step.Wake = hedge.Sooner(now, step.Wake, p.expiry(a))
		}
		if p.mustReturn(a) {
			step.Wake = hedge.Sooner(now, step.Wake, a.returns)
		}
	}
	if len(p.refusals) > 0 {
		step.Wake = hedge.Sooner(now, step.Wake, p.hopeAt.Add(p.silenceLimit()))
	}
	return step
}

// mustReturn reports whether an attempt's gateway may be the only one that had the ballot in time.
// It waits for such a voter, who must not settle for places where the ballot is late.
func (p *Policy) mustReturn(a attempt) bool {
	return !a.returns.IsZero() && p.race.Answers() > 0 && !slices.ContainsFunc(p.attempts, func(other attempt) bool { return other.inLine })
}

func (p *Policy) askAgain(gateway int, now time.Time) Send {
	p.race.Patience = p.patience()
	p.race.Asked(gateway, now)
	return p.send(gateway, now)
}

// mayBeInLine holds for a silent gateway too. It is more often busy than dead, and if
// the next is busy as well, it must not do the same work again.
func (a attempt) mayBeInLine() bool { return a.open && (a.inLine || !a.placed) }

func (p *Policy) send(gateway int, now time.Time) Send {
	isCopy := slices.ContainsFunc(p.attempts, func(a attempt) bool { return a.mayBeInLine() && !a.isCopy })
	last := p.attempts[gateway]
	p.attempts[gateway] = attempt{
		number: last.number + 1, silences: last.silences, sent: now, open: true,
		isCopy: isCopy, hasTicket: p.wasInLine, early: last.early || p.secondAt.IsZero(),
	}
	return Send{gateway, isCopy}
}

// patience is how long the next gateway has to say "in line". Its upload will
// share the link with those that have not been answered.
func (p *Policy) patience() time.Duration {
	return leastPatience + 2*p.link.RoundTrip + p.link.Upload*time.Duration(1+p.uploads())
}

// silenceLimit is how long it takes to conclude that a gateway cannot be reached.
func (p *Policy) silenceLimit() time.Duration {
	return 10 * (leastPatience + 2*p.link.RoundTrip + p.link.Upload)
}

// places returns at how many gateways the ballot should have a place, and when that will rise.
func (p *Policy) places(now time.Time) (places int, rises time.Time) {
	if p.secondAt.IsZero() || now.Before(p.secondAt) {
		return 1, p.secondAt
	}
	if now.Before(p.patientUntil) {
		// The other that has the ballot is about to say the same. A third would read
		// thousands of uploads for nothing, just when its polls are being tallied.
		return 1, p.patientUntil
	}
	more := now.Sub(p.secondAt) / widenEvery
	return 2 + int(more), p.secondAt.Add((more + 1) * widenEvery)
}

// verdict says whether to give up, and on whose word. No refusal can be proved, so
// it takes two gateways that agree, or one when no other has shown a sign of life.
func (p *Policy) verdict(now time.Time) (refusal *Refusal, done bool) {
	if len(p.refusals) == 0 {
		return nil, p.race.Left() == 0
	}
	placed, waited := p.race.Answers() > 0, !now.Before(p.hopeAt.Add(p.silenceLimit()))
	for i, later := range p.refusals {
		agreed := slices.ContainsFunc(p.refusals[:i], func(r Refusal) bool { return gist(r.Reason) == gist(later.Reason) })
		if agreed && (!placed || waited) {
			return p.best(later.Reason), true
		}
	}
	if p.race.Left() == 0 || (!placed && waited && !p.anyUntried()) {
		lone := *p.best(p.refusals[0].Reason)
		lone.Lone = len(p.attempts) > 1
		return &lone, true
	}
	return nil, false
}

// Refusals returns what each gateway that has refused would have as the verdict. A lone
// verdict is only the first of these, and the log may bear out another.
func (p *Policy) Refusals() (refusals []Refusal) {
	for _, r := range p.refusals {
		refusals = append(refusals, *p.best(r.Reason))
	}
	return refusals
}

func (p *Policy) anyUntried() bool {
	return slices.ContainsFunc(p.attempts, func(a attempt) bool { return a.number == 0 })
}

// gist makes one of the two ways to say that the poll was sealed without the ballot.
func gist(reason api.Reason) api.Reason {
	if reason == api.Reason_REASON_NOT_COUNTED {
		return api.Reason_REASON_TOO_LATE
	}
	return reason
}

// best picks among the refusals with a reason's gist. A ballot that was ever in
// line was not late, even if the gateway that had it is no longer there to say so.
func (p *Policy) best(reason api.Reason) *Refusal {
	if gist(reason) == api.Reason_REASON_TOO_LATE {
		if exact := p.firstWith(api.Reason_REASON_NOT_COUNTED); exact != nil {
			return exact
		}
		if p.wasInLine {
			return &Refusal{Gateway: p.firstWith(reason).Gateway, Reason: api.Reason_REASON_NOT_COUNTED}
		}
	}
	return p.firstWith(reason)
}

func (p *Policy) firstWith(reason api.Reason) *Refusal {
	i := slices.IndexFunc(p.refusals, func(r Refusal) bool { return r.Reason == reason })
	if i < 0 {
		return nil
	}
	return &p.refusals[i]
}
