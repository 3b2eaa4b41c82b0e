// Package logbook keeps a run's evidence of service, which its beats carry. It is state, and not news: each beat
// has all that can still bear on a seal, so a lost one erases nothing. It does no I/O and reads no clock. Times are the ledger's.
package logbook

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Config describes a [Book].
type Config struct {
	// Key is this gateway's.
	Key []byte
	// Standstill is the gap between two calls of [Book.Advance] from which the run is taken to have stood still.
	Standstill time.Duration
	// ClosesIn reports whether an unsealed poll's close is between two times. It must not call the book.
	ClosesIn func(fromMs, untilMs int64) bool
}

// A Book is not safe for concurrent use.
type Book struct {
	cfg   Config
	nowMs int64
	// sinceMs is zero while the run does not serve.
	sinceMs int64
	// reached is set once this gateway's own URL has answered.
	reached bool
	breaks  []gap
	hitches []hitch
	doors   map[Door]*door
	lookUps map[*LookUp]struct{}
	misses  map[topic]span
}

type span struct{ fromMs, untilMs int64 }

func (s span) join(other span) span {
	return span{min(s.fromMs, other.fromMs), max(s.untilMs, other.untilMs)}
}

func (s span) isLong() bool { return s.untilMs-s.fromMs >= intake.W.Milliseconds() }

// A gap is a time in which voters may not have got through to a gateway.
type gap struct {
	gateway string
	span
}

// New returns the book of a run that does not serve yet.
func New(cfg Config) *Book {
	return &Book{cfg: cfg, doors: map[Door]*door{}, lookUps: map[*LookUp]struct{}{}, misses: map[topic]span{}}
}

// Advance moves time on. It must be called several times in each Standstill.
func (b *Book) Advance(nowMs int64) {
	if b.nowMs != 0 && nowMs-b.nowMs >= b.cfg.Standstill.Milliseconds() {
		b.breaks = withGap(b.breaks, gap{string(b.cfg.Key), span{b.nowMs, nowMs}})
	}
	b.nowMs = max(b.nowMs, nowMs)
}

// longestDelay is the wait that a voter can afford at each step. One who began W early has three: a handshake, a look-up, and a stub.
const longestDelay = intake.W / 3

// Delayed takes how long a caller has just waited to be read, and reports whether that is a break. Such a caller
// may be a voter of any poll, even one that the gateway has yet to hear of, and has no ticket.
func (b *Book) Delayed(wait time.Duration) (isBreak bool) {
	if wait < longestDelay {
		return false
	}
	next := gap{string(b.cfg.Key), span{b.nowMs - wait.Milliseconds(), b.nowMs}}
	for i, g := range slices.Backward(b.breaks) {
		// Many short delays must not pass for a long one, which would count against a whole minute's closes.
		if joined := g.join(next.span); g.gateway == next.gateway && g.untilMs >= next.fromMs && joined.isLong() == next.isLong() {
			b.breaks[i].span = joined
			return true
		}
	}
	b.breaks = withGap(b.breaks, next)
	return true
}

// SetServing says whether the run knows its polls, and beats.
func (b *Book) SetServing(serving bool) {
	if b.sinceMs = cmp.Or(b.sinceMs, b.nowMs); !serving {
		b.sinceMs = 0
	}
}

// withGap adds one to a list, which it may change. A full list makes room by joining the oldest two of one gateway.
func withGap(gaps []gap, next gap) []gap {
	if gaps = append(gaps, next); len(gaps) <= intake.MaxBreaks {
		return gaps
	}
	first := map[string]int{}
	for i, later := range gaps {
		if at, seen := first[later.gateway]; seen {
			gaps[at].span = gaps[at].join(later.span)
			return slices.Delete(gaps, i, i+1)
		}
		first[later.gateway] = i
	}
	return gaps[1:] // there are never so many gateways at once, and a result names one that was dropped in any case
}

// A LookUp is a question that a voter must have answered before they can ask for a ticket.
type LookUp struct {
	topic
	beganMs int64
}

type topic struct {
	number uint64
	// ofChange is set for the ballot that a change replaces.
	ofChange bool
}

// BeganMs is when it was put.
func (l *LookUp) BeganMs() int64 { return l.beganMs }

// LookUp notes that the ledger is being asked one about a poll or a roll, until [Book.LookedUp].
func (b *Book) LookUp(number uint64) *LookUp {
	l := &LookUp{topic{number: number}, b.nowMs}
	b.lookUps[l] = struct{}{}
	return l
}

// LookUpBallot is for the one that a change replaces. No gateway keeps that, so a miss is no lapse of service, but one of [Book.MissedChanges].
func (b *Book) LookUpBallot(poll uint64) *LookUp {
	l := b.LookUp(poll)
	l.ofChange = true
	return l
}

// MissedChanges tells, for each poll, when the first such look-up began and the last was missed.
func (b *Book) MissedChanges(tell func(poll uint64, fromMs, untilMs int64)) {
	for t, missed := range b.misses {
		if t.ofChange {
			tell(t.number, missed.fromMs, missed.untilMs)
		}
	}
}

// LookedUp ends a look-up. Missed says that it has failed for want of the ledger.
func (b *Book) LookedUp(l *LookUp, missed bool) {
	if delete(b.lookUps, l); missed {
		b.miss(l)
	}
}

// LostTouch notes that the look-ups under way are held up for want of the ledger.
func (b *Book) LostTouch() {
	for l := range b.lookUps {
		b.miss(l)
	}
}

// HeldUp is [Book.LostTouch] for the look-ups of one number that had begun by some time.
func (b *Book) HeldUp(number uint64, byMs int64) {
	for l := range b.lookUps {
		if l.number == number && l.beganMs <= byMs {
			b.miss(l)
		}
	}
}

// MissedSince reports whether a look-up of some number has missed after a time.
func (b *Book) MissedSince(number uint64, ms int64) bool {
	return max(b.misses[topic{number, false}].untilMs, b.misses[topic{number, true}].untilMs) > ms
}

// Asked returns the numbers that are being looked up.
func (b *Book) Asked() map[uint64]bool {
	numbers := map[uint64]bool{}
	for l := range b.lookUps {
		numbers[l.number] = true
	}
	return numbers
}

func (b *Book) miss(l *LookUp) {
	missed := span{l.beganMs, b.nowMs}
	b.misses[l.topic] = missed.join(cmp.Or(b.misses[l.topic], missed))
}

// Forget drops what cannot bear on a poll that closes at some time, or later.
func (b *Book) Forget(closesMs int64) {
	owedMs := closesMs - intake.Lead.Milliseconds()
	b.breaks = slices.DeleteFunc(b.breaks, func(g gap) bool {
		return g.untilMs < owedMs || (!g.isLong() && g.untilMs < closesMs-intake.W.Milliseconds())
	})
	// A voter whose look-up failed earlier has had time to repeat it. Anybody can make one in an outage.
	maps.DeleteFunc(b.misses, func(_ topic, missed span) bool { return missed.untilMs < closesMs-intake.W.Milliseconds() })
}

// Near describes the breaks and the missed look-ups that may have counted against a poll, by milliseconds from its close.
func (b *Book) Near(closesMs int64, numbers ...uint64) (evidence []string) {
	add := func(what string, s span) {
		if s.untilMs >= closesMs-intake.Lead.Milliseconds() {
			evidence = append(evidence, fmt.Sprintf("%s from %d to %d", what, s.fromMs-closesMs, s.untilMs-closesMs))
		}
	}
	for _, g := range b.Service().Breaks {
		switch at := (span{g.FromMs, g.UntilMs}); string(g.Gateway) {
		case string(b.cfg.Key):
			add("this gateway stood still, was behind or was out of reach", at)
		case string(intake.MostKeepers[:]):
			add("most keepers were silent", at)
		default:
			add(fmt.Sprintf("knocks at gateway %.4x failed or were late", g.Gateway), at)
		}
	}
	for _, number := range slices.Compact(numbers) {
		for what, t := range map[string]topic{"the poll or its roll": {number, false}, "a ballot to change": {number, true}} {
			if missed, ok := b.misses[t]; ok {
				add("look-ups of "+what+" failed", missed)
			}
		}
	}
	slices.Sort(evidence)
	return evidence
}

// Service returns the evidence as it stands, without the shards.
func (b *Book) Service() *api.Service {
	service, gaps := &api.Service{SinceMs: cmp.Or(b.sinceMs, b.nowMs), UntilMs: b.UntilMs()}, slices.Clone(b.breaks)
	b.ownUp(gaps)
	for _, name := range slices.SortedFunc(maps.Keys(b.doors), Door.compare) {
		if since := b.doors[name].failingMs; since != 0 {
			gaps = name.with(gaps, span{since, max(since, b.nowMs)})
		}
	}
	for _, g := range gaps {
		service.Breaks = append(service.Breaks, &api.Service_Break{Gateway: []byte(g.gateway), FromMs: g.fromMs, UntilMs: g.untilMs})
	}
	for t, missed := range b.misses {
		if !t.ofChange {
			service.Misses = append(service.Misses, &api.Service_Miss{Number: t.number, FromMs: missed.fromMs, UntilMs: missed.untilMs})
		}
	}
	slices.SortFunc(service.Misses, func(a, b *api.Service_Miss) int { return cmp.Compare(a.Number, b.Number) })
	return service
}
