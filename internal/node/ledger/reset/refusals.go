package reset

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// LongestRefusal is how long a refusal can rest on the log: a write's lifetime, from a stamp that may be a little ahead.
const LongestRefusal = records.MaxLifetime + 2*time.Second

// Remembers reports whether the copy has all that some refusals rest on.
func (p Plan) Remembers(r floor.Refusals) bool {
	return p.Restart.LastTerm >= r.Term && p.Restart.LastIndex >= r.Entry
}

// mayOverturn reports whether the copy may have made a write that a replica has refused, which no wait
// undoes. The copy lacks the refusal, and has leaves that the replica never signed.
func (p Plan) mayOverturn(r Report) bool {
	return !p.Remembers(r.Refusals) && p.Copy.Size > r.Floor.Size
}

// MayBeDeposed reports whether a later leader than that of the copy's last entry, which is of the
// given term, may have refused a write. That write may then be among the entries that the copy has not applied.
func (p Plan) MayBeDeposed(present *genesis.Genesis, lastTerm uint64) bool {
	return p.refusalsUnknown(present) || slices.ContainsFunc(p.Reports, func(r Report) bool { return r.Refusals.Term > lastTerm })
}

// refusalsUnknown reports whether all Q signers of some refusal may be absent or restored.
func (p Plan) refusalsUnknown(present *genesis.Genesis) bool {
	unsure := len(present.Replicas)
	for _, report := range p.Reports {
		if !report.Restored {
			unsure--
		}
	}
	return unsure >= present.Signers
}

// Waits says until when each replica may have refused a write that the copy would take, latest first.
// One that is absent or restored does not tell. That matters only where too few others
// do, and then it may have refused one just before its report, or the charter.
func (p Plan) Waits(v Verdict) (waits []time.Time) {
	for _, report := range p.Reports {
		switch {
		case report.Restored && p.refusalsUnknown(v.Present):
			waits = append(waits, report.Made.Add(LongestRefusal))
		case !p.Remembers(report.Refusals):
			waits = append(waits, time.UnixMilli(report.Refusals.UntilMs).UTC())
		}
	}
	if len(v.Present.Replicas)-len(p.Reports) >= v.Present.Signers {
		waits = append(waits, time.UnixMilli(v.Next.Charter().GetTimeMs()).UTC().Add(LongestRefusal))
	}
	slices.SortFunc(waits, func(a, b time.Time) int { return b.Compare(a) })
	return waits
}
