package casting

// A gateway that has never heard of a voter neither awaits them nor warns. So a voter whom the others keep waiting
// sends a stub to all that are left, as late as will do. A crowd must not: see journal/bugs/timer-kept-voters-from-gateways.md.

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// sweepAt is when such a voter tries one more gateway, or zero.
func (p *Policy) sweepAt(now time.Time) time.Time {
	// In a large poll a pause may be a crowd's. But gateways hold only as many ballots as they can soon store, however many voters wait.
	holders := p.count(func(g *gateway) bool { return g.upload.open && g.upload.held })
	if len(p.untried) == 0 || p.withheld || (p.large && holders < freePlaces) || !now.Before(p.dueAt) {
		return time.Time{}
	}
	gap := catchUpGap + p.delay
	latest := p.dueAt.Add(-p.ahead - intake.W - time.Duration(len(p.untried))*gap)
	return slices.MaxFunc([]time.Time{latest, p.triedAt.Add(gap), p.beganAt.Add(leastWait + p.delay)}, time.Time.Compare)
}

// sweptWait gives each gateway that has yet to be sent the ballot its turn, within the V for which it awaits the voter after the close.
func (p *Policy) sweptWait(now time.Time, sentTo int) time.Duration {
	left := p.dueAt.Add(intake.V - p.ahead).Sub(now)
	if !p.hasSwept || sentTo == len(p.gateways) {
		return p.wait
	}
	share := (left / time.Duration(2*(len(p.gateways)-sentTo))).Truncate(time.Millisecond)
	return min(max(share, leastWait), p.wait)
}

func hasCome(at, now time.Time) bool { return !at.IsZero() && !now.Before(at) }
