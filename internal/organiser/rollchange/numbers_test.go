package rollchange

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func family() roll.Roll {
	return roll.Roll{
		{MemberNo: "001", Name: "Ann Berg", Email: "home@example.org", Weight: 1},
		{MemberNo: "002", Name: "Bo Berg", Email: "home@example.org", Weight: 1},
		{MemberNo: "003", Name: "Ann Berg", Weight: 1},
		{MemberNo: "004", Name: "Cy", Email: "cy@example.org", Weight: 1},
	}
}

func TestNamesakesAndCouplesAreOrdinaryWithNumbers(t *testing.T) {
	forBothKinds(t, family(), func(t *testing.T, c *club) {
		join := func(v roll.Voter) Request { return Request{Join: roll.Roll{v}, AreNew: true} }
		c.want(t, 0, join(roll.Voter{MemberNo: "5", Name: "Ann Berg", Email: "cy@example.org", Weight: 1}))
		c.want(t, HasNumber, join(roll.Voter{MemberNo: "1", Name: "Dee", Weight: 1}))
		c.want(t, NeedsMemberNo, join(roll.Voter{Name: "Dee", Weight: 1}))
		c.want(t, Renumbered, join(roll.Voter{MemberNo: "4-Jan", Name: "Cy", Email: "cy@example.org", Weight: 1}))
		c.want(t, NamesSeveral, Request{Renew: &Renewal{Who: "home@example.org"}})
		c.want(t, 0, Request{Renew: &Renewal{Who: "cy@example.org"}})
		if c.change(t, Request{Renew: &Renewal{Who: "2", Email: "cy@example.org"}}); c.members[1].Generation == 0 || c.members[1].Email != "cy@example.org" {
			t.Errorf("the members are %+v", c.members)
		}
	})
	forBothKinds(t, crowd(0, 3, 1, ""), func(t *testing.T, c *club) { c.want(t, HasNoMemberNos, Request{Join: family()}) })
}

func onStandingRoll(t *testing.T, voters roll.Roll, test func(*testing.T, *club)) {
	forBothKinds(t, voters, func(t *testing.T, c *club) {
		if c.Standing != nil {
			test(t, c)
		}
	})
}

func TestAnUpdateChangesTheRightMembers(t *testing.T) {
	onStandingRoll(t, family(), func(t *testing.T, c *club) {
		plan, err := c.plan(Request{IsWhole: true, Many: true, Join: roll.Roll{
			{MemberNo: "5", Name: "Ann Berg", Weight: 1},
			{MemberNo: "4", Name: "Cy Dahl", Email: "cy@example.org", Weight: 1, Profile: roll.Profile{Language: "fr"}},
			{MemberNo: "2", Name: "Bo Berg", Email: "bo@example.org", Weight: 1},
			{MemberNo: "1", Name: "Ann Berg", Email: "home@example.org", Weight: 1},
		}})
		if err != nil {
			t.Fatal(err)
		}
		a := plan.Amendment
		var numbers []string
		for _, v := range a.Members {
			numbers = append(numbers, v.MemberNo)
		}
		if a.Tally != (Tally{Joined: 1, Left: 1, Renewed: 1, Updated: 1}) || !slices.Equal(numbers, []string{"003", "002", "5"}) || a.Corrected[0].Name != "Cy Dahl" || a.Corrected[0].MemberNo != "004" {
			t.Errorf("got %+v", a)
		}
	})
}

// A copy that matched the ledger would take up the new link, and send it to the address or the member that it was taken from.
func TestAnOldCopyIsStaleAfterANewAddressOrAProxy(t *testing.T) {
	for _, request := range []Request{{Renew: &Renewal{Who: "4", Email: "new@example.org"}}, {Delegate: &Delegation{Giver: "4", Holder: "1", OtherPollsToo: true}}} {
		onStandingRoll(t, family(), func(t *testing.T, c *club) {
			old := slices.Clone(c.members)
			c.change(t, request)
			c.members = old
			c.want(t, StaleRoll, Request{Renew: &Renewal{Who: "3"}})
		})
	}
}
