package casting

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A Refusal is a gateway's lasting no.
type Refusal struct {
	Gateway int
	Reason  api.Reason
	// Lone is set if the poll has other gateways, and none has borne it out.
	Lone bool
}

// verdict says whether to give up, and on whose word.
func (p *Policy) verdict(now time.Time) (refusal *Refusal, done bool) {
	// Even a ballot that two have refused goes to those that await it. They would otherwise hold up the seal.
	if p.current != nil {
		return nil, false
	}
	if agreed := p.agreed(); agreed != nil {
		return agreed, !p.isAwaited(now)
	}
	anyLeft := p.anyLeft()
	if len(p.refusals) == 0 {
		return nil, !anyLeft
	}
	if anyLeft && now.Before(p.hopeEnds()) {
		return nil, false
	}
	lone := p.refusals[0]
	lone.Lone = len(p.gateways) > 1
	return &lone, true
}

func (p *Policy) anyLeft() bool {
	return slices.ContainsFunc(p.gateways, func(g gateway) bool { return !g.out })
}

// isAwaited reports whether a gateway may be about to ask for the ballot. A liar could be so for ever.
func (p *Policy) isAwaited(now time.Time) bool {
	return now.Before(p.awaitedUntil()) &&
		slices.ContainsFunc(p.gateways, func(g gateway) bool { return (g.stub.open || g.stub.held) && !g.stub.late })
}

func (p *Policy) awaitedUntil() time.Time {
	wait := lostAfter * p.silence()
	// No stub shows a false proof. A gateway that had no room for the ballot would give its voter up, and warn.
	if agreed := p.agreed(); agreed != nil && agreed.Reason == api.Reason_REASON_BAD_PROOF {
		wait += min(max(0, p.backAt.Sub(p.refusedAt)), intake.LongestPause)
	}
	return p.refusedAt.Add(wait)
}

func (p *Policy) hopeEnds() time.Time { return p.heardAt.Add(lostAfter * p.silence()) }

// agreed returns the first refusal that repeats another party's earlier one, or nil.
func (p *Policy) agreed() *Refusal {
	for i, later := range p.refusals {
		bearsOut := func(r Refusal) bool {
			bothOwn := slices.Contains(p.own, r.Gateway) && slices.Contains(p.own, later.Gateway)
			return gist(r.Reason) == gist(later.Reason) && !(bothOwn && p.anyLeft())
		}
		if slices.ContainsFunc(p.refusals[:i], bearsOut) {
			return &later
		}
	}
	return nil
}

// gist makes one of the two ways to say that the poll was sealed without the ballot.
func gist(reason api.Reason) api.Reason {
	if reason == api.Reason_REASON_NOT_COUNTED {
		return api.Reason_REASON_TOO_LATE
	}
	return reason
}
