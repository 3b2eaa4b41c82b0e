package console

import (
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// A delegation names members as an organiser does. With no holder it withdraws the giver's proxy.
type delegation struct {
	Giver, Holder string
	EndsMs        int64 `json:"ends_ms"`
	OtherPollsToo bool  `json:"other_polls_too"`
}

type proxyRules struct {
	Most   uint32
	EndsMs int64 `json:"ends_ms"`
}

func (c *Console) proxyRoutes() []route {
	const path = "/api/polls/{poll}/proxies"
	return []route{
		reads(staff.Look, path, func(r call) (any, error) { return r.desk.Proxies(r.poll) }),
		reads(staff.Look, "/api/polls/{poll}/member", func(r call) (any, error) { return r.desk.FindMember(r.poll, r.FormValue("who")) }),
		does(staff.Run, "POST "+path, loggedByTheDesk, taking(func(r call, g delegation) error {
			if g.Giver == "" {
				return rollchange.Error{Obstacle: rollchange.NotListed}
			}
			return r.desk.Delegate(r.ctx, r.poll, rollchange.Delegation(g))
		})),
		does(staff.Run, "DELETE "+path, loggedByTheDesk, func(r call) (any, error) { return nil, r.desk.EndProxies(r.ctx, r.poll) }),
		does(staff.Run, "PUT "+path, "change the rules for proxies", taking(func(r call, rules proxyRules) error {
			if err := r.desk.CapProxies(r.poll, rules.Most); err != nil {
				return err
			}
			return r.desk.MoveMeetingEnd(r.ctx, r.poll, rules.EndsMs)
		})),
	}
}
