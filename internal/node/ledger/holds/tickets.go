package holds

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// The voters of a gateway that fails take their tickets to another, which may have released
// the poll already. So a poll that one has failed is not sealed until they have had time to
// get there, nor while that other says that it has them in line. No other poll waits.

const (
	// overtaking is how far one of a gateway's messages may be behind a later one.
	overtaking = 2 * TickEvery
	// returning is how long a voter may take to get back in line, if the gateway that had their ticket restarts.
	returning = seal.LapseAfter + seal.AfterLapse
	// returnWait is how long after its close a poll that has lost all its gateways waits for one to return.
	returnWait = 2800 * time.Millisecond
)

// A listing is a gateway's word that it has ballots with tickets in a poll.
type listing struct {
	at      time.Time
	process uint64
	// keptUntil is how long the voters of an earlier process are waited for.
	keptUntil time.Time
}

// hear notes which of the gateway's processes speaks now. A new one does not list what it never knew.
func (s *listing) hear(process uint64) {
	if process != s.process {
		s.process, s.keptUntil = process, s.at.Add(returning)
	}
}

// Ticketed takes a gateway's list of the polls for which it has ballots that show a ticket.
// The driver gives it before the releases of the same message.
func (l *Listener) Ticketed(now time.Time, gateway Key, process uint64, polls []uint64) {
	if _, known := l.quietSince[gateway]; !known {
		return
	}
	for _, id := range polls {
		p := l.polls[id]
		if p == nil || records.GatewayIndex(p.record.Requested.Gateways, gateway[:]) < 0 {
			continue
		}
		if p.ticketed == nil {
			p.ticketed = map[Key]*listing{}
		}
		listed := cmp.Or(p.ticketed[gateway], new(listing))
		listed.hear(process)
		listed.at, p.ticketed[gateway] = now, listed
	}
	for _, p := range l.closedAt(now, gateway) {
		listed := p.ticketed[gateway]
		if listed == nil {
			continue
		}
		listed.hear(process)
		if now.Sub(listed.at) >= overtaking && !now.Before(listed.keptUntil) {
			delete(p.ticketed, gateway)
		}
	}
}

// awaitsTickets reports whether a poll must wait although these holds would seal it.
func (l *Listener) awaitsTickets(now time.Time, p *poll, holds []*api.Hold) bool {
	spec := p.record.Spec()
	closes, sealsBy := time.UnixMilli(spec.ClosesMs), time.UnixMilli(records.SealsBy(spec))
	grace := sealsBy.Sub(closes)
	survivor := slices.ContainsFunc(holds, func(hold *api.Hold) bool { return hold.Lapses == nil })
	wait := seal.TicketWait(grace)
	if !survivor {
		wait = min(wait, returnWait)
	}
	failed, early, deaf := false, false, false
	for i, hold := range holds {
		lapsed, gateway := hold.Lapses != nil, Key(p.record.Requested.Gateways[i].Key)
		failed = failed || lapsed || seal.Restarted(p.record, p.release(i).GetServingSinceMs())
		early = early || (lapsed && (now.Sub(closes) < wait || l.justLapsed(now, gateway, hold.Lapses)))
		deaf = deaf || (!lapsed && l.deafTo(now, gateway, p))
	}
	missed := failed && now.Sub(closes) < seal.VoterWait(grace) && (p.anyNamed() || l.mayLackNames(now, p))
	if failed && (l.anyTicketed(now, p) || l.justWoke(now)) {
		return true // until time runs out, which marks the poll as cut short
	}
	// With nobody known to be in line, the seal comes in time to say who has failed.
	return (early || missed || (failed && deaf)) && sealsBy.Sub(now) > min(grace/8, seal.LapseAfter)
}

// justWoke reports whether this replica was paused or started so lately that it may not have read every gateway's list.
func (l *Listener) justWoke(now time.Time) bool {
	return l.missedTicks(now) || now.Sub(l.woke).Abs() < (maxMissed+1)*TickEvery
}

// deafTo reports whether a gateway is silent here, but not at a quorum. This replica then lacks a list that others may have.
func (l *Listener) deafTo(now time.Time, gateway Key, p *poll) bool {
	return !l.config.Alone && l.quiet(now, gateway) && l.lapsesOf(now, gateway, p.record) == nil
}

// leaderIsDeaf reports whether the leader cannot hear a gateway that this replica hears, and so leaves the seal to its peers.
func (l *Listener) leaderIsDeaf(now time.Time, p *poll, holds []*api.Hold) bool {
	said := l.lapses[l.leader]
	for i, hold := range holds {
		gateway := Key(p.record.Requested.Gateways[i].Key)
		if hold.Lapses == nil && !l.quiet(now, gateway) && said.lapses[gateway] != nil && isFresh(now, said.heard) {
			return true
		}
	}
	return false
}

// justLapsed reports whether a gateway was at work so lately that its last voters may not yet have reached another.
func (l *Listener) justLapsed(now time.Time, gateway Key, lapses []*api.Lapse) bool {
	lately := now.Add(-seal.LapseAfter - seal.AfterLapse)
	return l.lastHeard[gateway].After(lately) && slices.ContainsFunc(lapses, func(lapse *api.Lapse) bool { return lapse.FromMs > lately.UnixMilli() })
}

// anyTicketed reports whether a gateway that is still heard has ballots that show a ticket.
func (l *Listener) anyTicketed(now time.Time, p *poll) bool {
	for gateway := range p.ticketed {
		if !l.quiet(now, gateway) {
			return true
		}
	}
	return false
}
