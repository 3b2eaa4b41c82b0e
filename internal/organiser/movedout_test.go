package organiser

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func TestAContestsFiguresAllLeaveOutThoseWhoWereMoved(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.draftElection()
	o.open()
	contests, err := o.Contests(o.id)
	o.must(err)
	north := contests[1].ID
	want := func(when string, voters, gone int) {
		t.Helper()
		o.await(func(Status) bool {
			status, err := o.Status(north)
			return err == nil && status.Voters == voters
		})
		status, err := o.Status(north)
		o.must(err)
		if status.Gone != gone {
			t.Errorf("%s, %d of the North's %d voters are said to have gone; want %d", when, status.Gone, voters, gone)
		}
	}

	o.must(o.AmendMember(o.Context(), o.id, 0, &rollchange.Renewal{Group: "South"}))
	want("after a move", 2, 0)
	o.must(o.AmendMember(o.Context(), o.id, 3, nil))
	want("once one has left", 2, 1)
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Email: address(3), Group: "South", Weight: 1}))
	want("once they are back in the South", 1, 0)

	o.must(o.Cancel(o.Context(), o.id))
	o.await(func(s Status) bool { return s.Stage == Failed })
	if listed, err := o.Voters(north, "all", ""); err != nil || len(listed) != 1 {
		t.Errorf("in the end its voters are %v: %v", listed, err)
	}
}
