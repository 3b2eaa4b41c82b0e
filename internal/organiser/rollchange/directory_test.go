package rollchange

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestANameThatTwoMembersHaveIsTakenForNeither(t *testing.T) {
	members := roll.Roll{
		{Name: "John Smith", Email: "john@example.org", Weight: 1},
		{Name: "John Smith", Weight: 1},
		{Name: "Ann Berg", Email: "ann@example.org", Weight: 1},
	}
	forBothKinds(t, members, func(t *testing.T, c *club) {
		c.want(t, NamesSeveral, Request{Renew: &Renewal{Who: "john smith"}})
		for who, id := range map[string]int{"John@example.org": 0, "#1": 1, "Ann Berg": 2} {
			if c.change(t, Request{Renew: &Renewal{Who: who}}); c.members[id].Generation == 0 {
				t.Errorf("%q has not renewed member %d: %+v", who, id, c.members)
			}
		}
		if c.Standing == nil {
			return
		}
		c.want(t, NamesSeveral, Request{Delegate: &Delegation{Giver: "John Smith", Holder: "Ann Berg", OtherPollsToo: true}})
		c.want(t, NamesSeveral, Request{Leave: []string{"John Smith"}})
		c.change(t, Request{Leave: []string{"#1"}})
		c.want(t, NamesSeveral, Request{Leave: []string{"John Smith"}}) // which may be the same removal again
	})
}
