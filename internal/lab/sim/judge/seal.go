package judge

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// troubleOf returns what the seal says of a gateway, or nil. The history has the gateways in the request's order.
func (p *poll) troubleOf(name string) *api.Trouble {
	url := p.job.Requested.Gateways[slices.Index(p.gateways(), name)].Url
	if at := slices.IndexFunc(p.job.Sealed.Troubles, func(t *api.Trouble) bool { return t.Url == url }); at >= 0 {
		return p.job.Sealed.Troubles[at]
	}
	return nil
}

func (r *Run) gateways() (names []string) {
	for _, node := range r.History.Run.Nodes {
		if node.Kind == history.Gateway {
			names = append(names, node.Name)
		}
	}
	return names
}

// checkSeal demands that the seal names a gateway that held the poll, and none that did its duty.
func (p *poll) checkSeal() {
	// A dishonest gateway is under a fault that never ends.
	faultless := !slices.ContainsFunc(p.History.Faults, func(f history.Fault) bool { return f.To != nil })
	holds := slices.ContainsFunc(p.History.Faults, func(f history.Fault) bool { return f.Holds })
	allVoted := p.job.Sealed.Turnout.GetBallots() == p.job.Spec().MaxVoters
	struck := func(name string) bool {
		return slices.ContainsFunc(p.History.Faults, func(f history.Fault) bool { return slices.Contains(f.Nodes, name) })
	}
	for _, name := range p.gateways() {
		switch trouble := p.troubleOf(name); {
		case name == p.Liar && holds && trouble == nil && !allVoted:
			p.violate("sealing", "was held by %s, and does not name it", name)
		case name == p.Liar:
		case !struck(name) && (trouble.GetAbsent() || trouble.GetUnreachable()):
			p.violate("sealing", "says that %s was absent or out of reach, which was never at fault", name)
		case trouble != nil && faultless:
			p.violate("sealing", "names %s, with no fault anywhere: it awaited %d, and gave up %d", name, trouble.Awaited, trouble.GivenUp)
		}
	}
	if faultless && p.job.Closed != nil && p.job.Stage != api.Stage_STAGE_COMPLETE {
		p.violate("sealing", "ended as %s, with no fault", p.job.Final.GetFailure().Name())
	}
}

// checkWarning demands that the seal is cut short, or names each honest gateway whose ticket came to nothing.
func (p *poll) checkWarning() {
	for _, c := range p.casts {
		if c.Kind != plan.Valid || c.Refusal != notCounted || p.job.Sealed.CutShort {
			continue
		}
		for _, ticket := range c.Tickets {
			if ticket.Gateway != p.Liar && p.troubleOf(ticket.Gateway) == nil {
				p.violate("sealing", "lost voter %d, who had a ticket of %s, and does not warn of that", c.Serial, ticket.Gateway)
			}
		}
	}
}
