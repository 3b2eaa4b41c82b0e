package holds

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// Near a close, a gateway names each voter to the replicas before it says "in line". So if it
// fails, they know whether anybody is still on the way to another, and wait longer only then.
// Names are kept in memory, so a replica that has been away goes by its peers' word too.

// Named takes what has changed in a gateway's lines.
func (l *Listener) Named(gateway Key, lines []*api.KeepHoldsRequest_Line) {
	for _, line := range lines {
		p := l.polls[line.GetJob()]
		if p != nil && records.GatewayIndex(p.record.Requested.Gateways, gateway[:]) >= 0 {
			p.name(line)
		}
	}
}

func (p *poll) name(line *api.KeepHoldsRequest_Line) {
	voters := p.record.Spec().MaxVoters
	if p.named == nil {
		p.named = make([]byte, (voters+7)/8)
	}
	for _, serial := range line.Joined {
		if serial < voters {
			p.named[serial/8] |= 1 << (serial % 8)
		}
	}
	for _, serial := range line.Refused {
		if serial < voters {
			p.named[serial/8] &^= 1 << (serial % 8)
		}
	}
}

func (p *poll) anyNamed() bool {
	return slices.ContainsFunc(p.named, func(bits byte) bool { return bits != 0 })
}

// Missing returns the jobs whose seals may have to wait for named voters, by rising id. After each tick
// the driver calls Counted for them, and then gives the ids of those that are left to every peer's PeerMisses.
func (l *Listener) Missing(now time.Time) (jobs []*api.Job) {
	for _, p := range l.polls {
		if p.closed(now) && seal.NamesVoters(p.record.Spec(), now) && l.seemsFailed(now, p) && p.anyNamed() {
			jobs = append(jobs, p.record)
		}
	}
	slices.SortFunc(jobs, func(a, b *api.Job) int { return cmp.Compare(a.Id, b.Id) })
	return jobs
}

// seemsFailed reports whether one of a poll's gateways is silent here or at a quorum, or has restarted.
func (l *Listener) seemsFailed(now time.Time, p *poll) bool {
	for i, gateway := range p.record.Requested.Gateways {
		key := Key(gateway.Key)
		if l.quiet(now, key) || l.lapsesOf(now, key, p.record) != nil || seal.Restarted(p.record, p.release(i).GetServingSinceMs()) {
			return true
		}
	}
	return false
}

// A miss is a peer's word that it misses a named voter in each of some jobs.
type miss struct {
	jobs  []uint64
	heard time.Time
}

// PeerMisses takes another replica's latest list, which replaces what it said before.
func (l *Listener) PeerMisses(now time.Time, replica uint32, jobs []uint64) {
	l.misses[replica] = miss{jobs, now}
}

// mayLackNames reports whether this replica was away while voters were being named, and a peer misses one or has had no
// time to say so. A replica that was there throughout heeds no peer, which may be behind in learning who has voted.
func (l *Listener) mayLackNames(now time.Time, p *poll) bool {
	if l.config.Alone || !seal.NamesVoters(p.record.Spec(), l.lastAway) {
		return false
	}
	for _, said := range l.misses {
		if isFresh(now, said.heard) && slices.Contains(said.jobs, p.record.Id) {
			return true
		}
	}
	return isFresh(now, l.lastAway)
}

// Counted takes the ledger's bitmap of the serials that have voted in a job, and reports whether anybody is still missing.
func (l *Listener) Counted(job uint64, serials []byte) (missing bool) {
	p := l.polls[job]
	if p == nil {
		return false
	}
	for i := range min(len(p.named), len(serials)) {
		p.named[i] &^= serials[i]
	}
	return p.anyNamed()
}
