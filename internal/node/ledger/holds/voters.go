package holds

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Near a close, a gateway names each voter to the replicas before it says "in line". So if it
// fails, they know whether anybody is still on the way to another, and wait longer only then.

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

// Missing returns the jobs whose seals wait for named voters. At each tick the driver calls Counted for them.
func (l *Listener) Missing() (jobs []*api.Job) {
	for _, p := range l.polls {
		if p.missed {
			jobs = append(jobs, p.record)
		}
	}
	return jobs
}

// Counted takes the ledger's bitmap of the serials that have voted in a job.
func (l *Listener) Counted(job uint64, serials []byte) {
	p := l.polls[job]
	if p == nil {
		return
	}
	for i := range min(len(p.named), len(serials)) {
		p.named[i] &^= serials[i]
	}
	p.missed = p.missed && p.anyNamed()
}
