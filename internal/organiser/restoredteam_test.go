package organiser

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func (o *office) wantTeam(want string) {
	o.Helper()
	team, err := o.Team()
	o.must(err)
	var got string
	for _, c := range team {
		got += fmt.Sprintf("%s: %s. ", c.Name, c.Role)
	}
	if got != want {
		o.Errorf("the team is %q, and not %q", got, want)
	}
}

func TestAnotherConsolesBackupGivesNoRoleTheSecondTimeEither(t *testing.T) {
	twoComputers(t, func(o, other *office) {
		o.must(o.GiveRole(staff.Person{Name: "both@example.org", Role: deputy.Role}))
		time.Sleep(time.Second)
		m, err := other.membership()
		m.Seed[0]++
		other.must(cmp.Or(err, other.db.Settings.Put("network", m)))
		other.must(other.GiveRole(staff.Person{Name: "both@example.org", Role: staff.Owner}))
		other.must(other.GiveRole(staff.Person{Name: "stranger@example.org", Role: staff.Owner}))
		theirs := other.backedUp()
		for range 2 {
			o.restoreFrom(theirs)
			o.wantTeam("both@example.org: deputy. ")
		}
	})
}

func TestAnOldBackupBringsBackNobodyWhomVersion40LeftBehindInAMove(t *testing.T) {
	twoComputers(t, func(o, _ *office) {
		o.must(o.GiveRole(staff.Person{Name: "leaver@example.org", Role: staff.Owner}))
		o.sql("DELETE FROM decisions")
		old := o.backedUp()
		moved := o.newConsole()
		moved.restoreFrom(old)
		moved.sql("DELETE FROM staff; DELETE FROM decisions") // as that version did it
		time.Sleep(time.Second)
		moved.must(moved.GiveRole(staff.Person{Name: "chair@example.org", Role: staff.Owner}))
		moved.restoreFrom(old)
		moved.wantTeam("chair@example.org: owner. ")
	})
}

func TestABackupHasWhatVersion40DecidedAfterThisOne(t *testing.T) {
	twoComputers(t, func(o, _ *office) {
		decide := func(role staff.Role, quorum string) {
			time.Sleep(time.Second)
			o.must(o.GiveRole(staff.Person{Name: "leaver@example.org", Role: role}))
			o.must(o.SetMeetingQuorum(o.id, store.MeetingQuorum{Written: quorum}))
		}
		decide(staff.Owner, "1")
		first := o.backedUp()
		o.sql("CREATE TABLE earlier AS SELECT * FROM decisions")
		decide("", "2")
		o.sql("REPLACE INTO decisions SELECT * FROM earlier; DROP TABLE earlier") // which that version passes over

		moved := o.newConsole()
		moved.restoreFrom(o.backedUp())
		for _, console := range []*office{moved, o} {
			console.restoreFrom(first)
			console.wantTeam("")
			if quorum := console.poll().MeetingQuorum.Written; quorum != "2" {
				t.Errorf("the quorum is %q", quorum)
			}
		}
	})
}
