package logbook

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A Door is a way in to a gateway, by its key and a URL. With no URL it is this gateway's link to the
// outside: to any keeper under its own key, or to most of them under intake.MostKeepers.
type Door struct{ Gateway, URL string }

// with adds a time in which a door failed to some gaps.
func (d Door) with(gaps []gap, failed span) []gap { return withGap(gaps, gap{d.Gateway, failed}) }

func (d Door) compare(other Door) int {
	return cmp.Or(cmp.Compare(d.Gateway, other.Gateway), cmp.Compare(d.URL, other.URL))
}

type door struct {
	// unanswered has the oldest first. An answer to one is an answer to all before it.
	unanswered []*Knock
	// failingMs is when the first knock was sent that has failed since the last answer, or zero.
	failingMs int64
	// quickestMs is the least that an answer has taken, but at least 1. It is zero before the first.
	quickestMs int64
}

// A Knock is one try at a door.
type Knock struct {
	Door
	sentMs int64
}

// Knock notes that one is being sent. [Book.Answered] or [Book.Failed] must follow.
func (b *Book) Knock(at Door) *Knock {
	if b.doors[at] == nil {
		b.doors[at] = new(door)
	}
	k := &Knock{at, b.nowMs}
	b.doors[at].unanswered = append(b.doors[at].unanswered, k)
	return k
}

// find returns a negative place for a knock whose end is no news.
func (b *Book) find(k *Knock) (d *door, place int) {
	if d = b.doors[k.Door]; d == nil {
		return nil, -1
	}
	return d, slices.Index(d.unanswered, k)
}

// Answered takes the time by which the gateway dated a knock, as it would a ballot, or zero if it did not say.
// Lag is for how long this gateway's own load may have kept the knock from leaving.
func (b *Book) Answered(k *Knock, cameMs int64, lag time.Duration) {
	d, place := b.find(k)
	if place < 0 {
		return
	}
	delay := span{cmp.Or(d.failingMs, d.unanswered[0].sentMs), min(max(cameMs, k.sentMs), b.nowMs)}
	usualMs := (b.cfg.Standstill/2 + lag).Milliseconds() + 2*d.quickestMs
	// Links lose packets. A short delay makes a voter late only if it ends at a close, or leaves no time to go on.
	mayMakeLate := delay.isLong() || b.cfg.ClosesIn(delay.fromMs, delay.untilMs+2*b.cfg.Standstill.Milliseconds())
	if d.failingMs != 0 || (delay.untilMs-delay.fromMs > usualMs && mayMakeLate) {
		b.breaks = k.with(b.breaks, delay)
	}
	if h := d.hitch(delay.fromMs, b.nowMs); b.isLink(k.Door) && h.lostMs >= b.cfg.Standstill.Milliseconds()/2/hitchShare {
		b.hitches = append(b.hitches[max(0, len(b.hitches)+1-intake.MaxBreaks):], h)
	}
	b.reached = b.reached || b.isOwnURL(k.Door)
	tookMs := max(1, b.nowMs-k.sentMs)
	d.unanswered, d.failingMs, d.quickestMs = d.unanswered[place+1:], 0, min(tookMs, cmp.Or(d.quickestMs, tookMs))
}

// Failed notes that a knock was turned away, or has had no answer for W.
func (b *Book) Failed(k *Knock) {
	if d, place := b.find(k); place >= 0 {
		d.unanswered, d.failingMs = d.unanswered[place+1:], cmp.Or(d.failingMs, d.unanswered[0].sentMs)
	}
}

// KeepDoors ends the watch on all others. One that was failing has done so until now.
func (b *Book) KeepDoors(kept []Door) {
	for name, d := range b.doors {
		if slices.Contains(kept, name) || len(d.unanswered) > 0 {
			continue
		}
		if delete(b.doors, name); d.failingMs != 0 {
			b.breaks = name.with(b.breaks, span{d.failingMs, b.nowMs})
		}
	}
}

// RoundTrip returns the least that a door has taken to answer, or zero.
func (b *Book) RoundTrip(at Door) time.Duration {
	return time.Duration(cmp.Or(b.doors[at], new(door)).quickestMs) * time.Millisecond
}

// UntilMs is the time up to which the evidence is whole. A knock that is under way may yet show a break.
func (b *Book) UntilMs() int64 {
	untilMs := b.nowMs
	for _, d := range b.doors {
		if d.failingMs == 0 && len(d.unanswered) > 0 {
			untilMs = min(untilMs, d.unanswered[0].sentMs)
		}
	}
	return untilMs
}

// InDoubt reports whether a door's last knock has had no answer, or one has waited for a Standstill.
func (b *Book) InDoubt(at Door) bool {
	d := cmp.Or(b.doors[at], new(door))
	return d.failingMs != 0 || (len(d.unanswered) > 0 && b.nowMs-d.unanswered[0].sentMs >= b.cfg.Standstill.Milliseconds()+d.quickestMs)
}

// MayBeOutOfReach reports whether a door of this gateway's own is in doubt. A URL that has
// never answered does not count, since some routers let no machine reach its own public address.
func (b *Book) MayBeOutOfReach() bool {
	for name, d := range b.doors {
		if (name.Gateway == string(b.cfg.Key) || name.URL == "") && (d.quickestMs != 0 || b.reached) && b.InDoubt(name) {
			return true
		}
	}
	return false
}

func (b *Book) isOwnURL(d Door) bool { return d.Gateway == string(b.cfg.Key) && d.URL != "" }

// Unproved reports whether this gateway's own URL is among some doors, and has yet to answer.
func (b *Book) Unproved(doors []Door) bool {
	return !b.reached && slices.ContainsFunc(doors, b.isOwnURL)
}

// NeverReached reports whether a door of this gateway's own has failed, and has yet to answer.
func (b *Book) NeverReached() bool {
	for name := range b.doors {
		if b.isOwnURL(name) && !b.reached && b.InDoubt(name) {
			return true
		}
	}
	return false
}

// Unreachable is for a beat that cannot carry the evidence. It names the gateways that were out of reach for W, until some time or later.
func (b *Book) Unreachable(sinceMs int64) (keys [][]byte) {
	var named []string
	for _, g := range b.Service().Breaks {
		if (span{g.FromMs, g.UntilMs}).isLong() && g.UntilMs >= sinceMs {
			named = append(named, string(g.Gateway))
		}
	}
	slices.Sort(named)
	for _, key := range slices.Compact(named) {
		keys = append(keys, []byte(key))
	}
	return keys
}
