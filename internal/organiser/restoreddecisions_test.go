package organiser

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// decide gives everything that only the console knows a value that tells n, which is 1 or 2.
func (o *office) decide(n int) {
	time.Sleep(time.Second)
	o.must(o.SetMeetingQuorum(o.id, store.MeetingQuorum{Written: fmt.Sprint(n)}))
	o.must(o.CapProxies(o.id, uint32(2-n)))
	o.must(o.SetCallback(map[int]string{1: "https://first.example.org/"}[n]))
	var mail outbox.Mail
	mail.Host = fmt.Sprintf("mail%d.example.org", n)
	o.must(o.Outbox.SetMail(mail))
	m, err := o.membership()
	m.Gateways = append(m.Gateways, fmt.Sprintf("https://gateway%d.example.org", n))
	o.must(cmp.Or(err, o.db.Settings.Put("network", m)))
	request := clubWith("Ann")
	request.Join[1].Postal = fmt.Sprint(n, " High Street")
	o.must(o.Amend(o.Context(), o.id, request))
	if n == 1 {
		o.must(o.GiveRole(staff.Person{Name: "Leaver@example.org", Role: staff.Owner}))
		o.must(o.GiveRole(staff.Person{Name: "back@example.org", Role: staff.Owner}))
		_, err := o.SignIn(visitor("thief", "back@example.org"))
		o.must(err)
		return
	}
	o.must(o.GiveRole(staff.Person{Name: "leaver@example.org"}))
	o.must(o.GiveRole(staff.Person{Name: "back@example.org"}))
	time.Sleep(time.Second)
	o.must(o.GiveRole(staff.Person{Name: "back@example.org", Role: deputy.Role}))
	o.must(o.GiveRole(staff.Person{Name: "chair@example.org", Role: staff.Owner}))
	_, err = o.SignIn(visitor("chair", "chair@example.org"))
	o.must(err)
}

func (o *office) decided() string {
	p := o.poll()
	mail, err := o.Outbox.Mail()
	o.must(err)
	receiver, err := o.Callback()
	o.must(err)
	team, err := o.Team()
	o.must(err)
	members, err := o.db.Members.List(p, store.WithID(1))
	o.must(err)
	m, err := o.membership()
	o.must(err)
	return fmt.Sprintf("%d %v %v %s %q %v %s", len(m.Gateways), p.MeetingQuorum, p.Standing.MostProxies, mail.Host, receiver.URL, team, members[0].Postal)
}

func (o *office) wantDecided(want, when string) {
	o.Helper()
	if got := o.decided(); got != want {
		o.Errorf("%s, the console has\n%s, and not\n%s", when, got, want)
	}
}

func (o *office) sql(statement string) {
	_, err := o.db.TestingOnlyDB().Exec(statement)
	o.must(err)
}

func (o *office) newConsole() *office {
	other, config := &office{T: o.T, id: o.id, transport: o.transport}, o.config
	config.Path = filepath.Join(o.TempDir(), "console.sqlite")
	var err error
	other.Desk, err = Open(config)
	o.must(err)
	o.Cleanup(func() { other.Close() })
	return other
}

func TestARestoreTakesTheLaterOfEachDecision(t *testing.T) {
	for name, age := range map[string]string{
		"of this version":         "SELECT 1",
		"by a clock that was set": "UPDATE decisions SET time_ms = time_ms + 3600000",
		"of version 4.0":          "DELETE FROM decisions",
	} {
		t.Run(name, func(t *testing.T) {
			twoComputers(t, func(o, _ *office) {
				o.sql(age)
				none := o.backedUp()
				o.decide(1)
				o.sql(age)
				first, firstState := o.backedUp(), o.decided()
				o.decide(2)
				o.sql(age)
				if name == "of version 4.0" { // which kept no sign that a cap was lifted
					o.sql("UPDATE rolls SET record = json_set(record, '$.standing.most_proxies', 2)")
				}
				second, secondState := o.backedUp(), o.decided()
				for _, old := range [][]byte{first, none, first} {
					o.restoreFrom(old)
					o.wantDecided(secondState, "after an old backup")
				}

				moved := o.newConsole()
				moved.restoreFrom(first)
				moved.wantDecided(firstState, "once it is moved")
				moved.restoreFrom(second)
				moved.wantDecided(secondState, "after a later backup")
				moved.restoreFrom(first)
				moved.wantDecided(secondState, "once it is moved, and after an old backup")
			})
		})
	}
}

func TestABackupThatLacksARollMakesTheConsoleForgetNoDecision(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		empty := o.backedUp()
		front := o.makeRollCalmly()
		o.stop()
		o.decide(1)
		first := o.backedUp()
		o.decide(2)
		o.must(o.CheckIn(front, 2, true))
		second, want := o.backedUp(), o.decided()

		o.restoreFrom(empty)
		o.restoreFrom(first)
		o.wantPresent(2)
		o.wantDecided(strings.Replace(want, "2 High", "1 High", 1), "after two old backups")
		if notice := o.poll().Notice; !strings.Contains(notice, "names or addresses") {
			o.Errorf("an address has gone back, and the notice is %q", notice)
		}
		o.restoreFrom(second)
		if o.wantDecided(want, "after the latest backup"); o.poll().Notice != "" {
			o.Errorf("the notice is %q", o.poll().Notice)
		}
	})
}

func TestABackupOfAnotherAccountBringsNoTeamAndLeavesNoSetting(t *testing.T) {
	twoComputers(t, func(o, other *office) {
		o.decide(1)
		first := o.backedUp()
		o.decide(2)
		second, want := o.backedUp(), o.decided()

		time.Sleep(time.Second)
		m, err := other.membership()
		m.Seed[0]++
		other.must(cmp.Or(err, other.db.Settings.Put("network", m), other.SetCallback("https://other.example.org/")))
		other.must(other.GiveRole(staff.Person{Name: "stranger@example.org", Role: staff.Owner}))
		other.restoreAt(o)
		o.restoreFrom(first)
		if got := o.decided(); strings.Contains(got, "mail1") || strings.Contains(got, "https") || strings.Contains(got, "stranger") {
			o.Errorf("the console has %s", got)
		}
		o.restoreFrom(second)
		o.wantDecided(want, "after its own latest backup")
	})
}

func TestARestoreCertifiesNoResultThatAResetUndid(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.config.Render = func(*observing.Result) (map[string][]byte, error) { return nil, nil }
		o.run()
		o.must(o.Launch(t.Context(), o.id, funds))
		o.await(isOpen)
		o.must(o.vote(o.link(0)))
		old := n.CopyLedger()
		time.Sleep(3 * time.Minute)
		o.await(func(Status) bool { _, err := o.Dossier(t.Context(), o.id); return err == nil })
		o.stop()
		backup := o.backedUp()
		n.ResetTo(old)
		n.Start()

		_, err := o.Dossier(t.Context(), o.id)
		o.refused(err, "was reset")
		if o.restoreFrom(backup); o.poll().HasResult {
			t.Error("the result is back")
		}
	})
}
