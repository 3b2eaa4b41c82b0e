package organiser

import (
	"errors"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// removeAsVersion3 leaves no history, and no mark in the generation.
func (o *office) removeAsVersion3(front, who string) {
	o.must(o.beginChange(o.Context(), front, rollchange.Request{Leave: []string{who}}, func(plan rollchange.Plan, _ uint64) error {
		plan.Amendment.Members[0].Generation = 1
		return nil
	}))
	o.await(func(Status) bool { return !o.poll().IsBeingAmended() })
	_, err := o.db.TestingOnlyDB().Exec("DELETE FROM history")
	o.must(errors.Join(err, o.db.Set(front, func(p *Poll) { p.Standing.HistoryFrom = nil })))
}

func TestAMotionListsOneWhoDidNotVoteAndWhomVersion3ThenRemoved(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.removeAsVersion3(front, "Cy Lée")
		o.openMotionWith(front, 0)
		o.must(o.CloseNow(o.Context(), o.id))
		o.await(func(Status) bool { return o.poll().IsOver() })
		o.removeAsVersion3(front, "bo@example.org")
		o.must(errors.Join(o.db.Set(front, func(p *Poll) { p.Standing.LeaversDated = false }), o.Refresh(o.Context(), front)))
		voters, err := o.Voters(o.id, "all", "")
		if o.must(err); len(voters) != 2 || voters[1].Name != "Bo" || voters[1].Voted {
			o.Errorf("%+v", voters)
		}
	})
}

func TestTurnoutAfterARestoreIsOfAllWhoHaveALink(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.open()
		restored := o.elsewhere()
		o.must(o.adding("Di", ""))
		o.must(restored.Refresh(o.Context(), o.id))
		if s, err := restored.Status(o.id); err != nil || s.Voters != 4 {
			o.Errorf("four have a link, and turnout is of %d: %v", s.Voters, err)
		}
	})
}

func TestALeaversAddressIsNotCalledAVoters(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.AmendMember(o.Context(), front, 0, nil))
		o.refused(o.Replace(o.Context(), front, 1, "ann@example.org"), "who has left")
		o.must(o.adding("", "ann@example.org"))
	})
}

func TestARestoreKeepsThoseWhoJoinedDuringAMotion(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.openMotionWith(front, 0)
		o.stop()
		restore := o.backUp()
		o.must(o.AddVoter(o.Context(), front, member("Di", "di@example.org")))
		restore()
		o.must(o.Refresh(o.Context(), front))
		if got := o.status().Voters; got != 4 {
			o.Errorf("four have a link, and turnout is of %d", got)
		}
	})
}
