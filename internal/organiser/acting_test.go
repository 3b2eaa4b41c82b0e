package organiser

import (
	"bytes"
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

var deputy = staff.Person{Name: "dee@example.org", Role: staff.Deputy}

func (o *office) wantCounts(want actions.Counts) actions.Summary {
	o.Helper()
	got, err := o.LogSummary(o.id)
	if o.must(err); got.Counts != want || got.Fault != "" {
		o.Fatalf("the log has %+v, and not %+v", got, want)
	}
	return got
}

func TestTheLogCountsEveryLinkThatLeaves(t *testing.T) {
	for name, launch := range map[string]func(*office){"a poll": (*office).open, "a standing roll": func(o *office) { o.makeRollCalmly() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				o := officeIn(t, n)
				launch(o)
				voters, err := o.Voters(o.id, "all", "")
				o.must(err)
				roads := []func(*Desk) error{
					func(d *Desk) error { _, err := d.Link(o.id, 0); return err },
					func(d *Desk) error { return d.WriteLinks(io.Discard, o.id, voters) },
					func(d *Desk) error { return d.WriteLetters(io.Discard, o.id, voters[:2]) },
					func(d *Desk) error { return d.Replace(t.Context(), o.id, 1, address(1)) },
					func(d *Desk) error { return d.Replace(t.Context(), o.id, 2, "elsewhere@example.org") },
					func(d *Desk) error {
						return d.AddVoter(t.Context(), o.id, roll.Voter{Email: "new@example.org", Weight: 1})
					},
				}
				for _, road := range roads {
					for _, role := range []staff.Role{"", staff.HelpDesk, staff.Scrutineer} {
						o.refused(road(o.As(staff.Person{Name: "eve", Role: role})), "does not allow")
					}
					o.must(road(o.As(deputy)))
				}
				o.refused(o.As(deputy).Backup(io.Discard, passphrase), "does not allow")
				o.wantCounts(actions.Counts{Shown: 1, Exported: 5, Replaced: 2, SentElsewhere: 1, Added: 1})
				last, err := o.LogEntries(o.id, true, 1, 1)
				if o.must(err); last[0].Who != deputy.Name || !strings.Contains(last[0].Detail, "elsewhere@example.org in place of "+address(2)) {
					t.Errorf("the log says %+v", last[0])
				}

				// With no entry, there is no link.
				_, err = o.db.TestingOnlyDB().Exec("CREATE TRIGGER full BEFORE INSERT ON actions BEGIN SELECT raise(FAIL, 'no room'); END")
				o.must(err)
				for _, road := range roads[:4] {
					o.refused(road(o.Desk), "no room")
				}
				if v, _ := o.db.Voters.Get(o.id, 1); v.Generation != 1 || o.poll().CheckIdle() != nil {
					t.Error("a link was replaced that the log lacks")
				}
			})
		})
	}
}

func TestAProxyIsCountedWhereverItGoes(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.makeRollCalmly()
		o.must(o.Delegate(t.Context(), o.id, rollchange.Delegation{Giver: address(0), Holder: address(1)}))
		o.link(1)
		o.wantCounts(actions.Counts{Shown: 2, Replaced: 1, SentElsewhere: 1})
		o.refused(o.As(staff.Person{Name: "hal", Role: staff.HelpDesk}).Resend(o.id, 0), "has given a proxy")
		o.must(o.Replace(t.Context(), o.id, 1, "elsewhere@example.org"))
		if got, _ := o.LogSummary(o.id); got.SentElsewhere != 3 {
			t.Errorf("the log has %+v", got)
		}
	})
}

func TestTheLogSaysThatAWeightWasChanged(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.makeRollCalmly()
		o.must(o.As(deputy).AmendMember(o.Context(), o.id, 1, &rollchange.Renewal{Weight: 40, VotesMayShow: true}))
		last, err := o.LogEntries(o.id, true, 0, 1)
		if o.must(err); !strings.Contains(last[0].Detail, "weighs 40 in place of 1") {
			t.Errorf("the log says %+v", last[0])
		}
	})
}

func TestAReplacementThatIsRefusedIsNotCounted(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		o.makeRollCalmly()
		o.config.Payer = deriveRegistrar(n.Treasury, "has no coins", nil)
		o.refused(o.Replace(o.Context(), o.id, 0, "elsewhere@example.org"), "holds too little")
		if log := o.wantCounts(actions.Counts{}); log.Entries != 2 {
			t.Errorf("the log has %d entries, and should have the change and its refusal", log.Entries)
		}
	})
}

func TestALongLogIsReadWhole(t *testing.T) {
	t.Parallel()
	o, size := newBareOffice(t), 2001
	if os.Getenv("HEAVY") != "" {
		size = 100_000
	}
	o.must(o.db.Transact(func(tx *store.Tables) (err error) {
		for range size {
			err = cmp.Or(err, o.log(tx, nil, "saved a backup", actions.Counts{Backups: 1}, address(0)))
		}
		return err
	}))
	began := time.Now()
	o.wantCounts(actions.Counts{Backups: size})
	t.Logf("%d entries are checked in %v", size, time.Since(began))
}

func newBareOffice(t *testing.T) *office {
	desk, err := Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o := &office{T: t, Desk: desk}
	o.must(err)
	t.Cleanup(func() { o.Close() })
	return o
}

func TestARestoreKeepsBothLogsAndTheTeam(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o, other := officeIn(t, n), officeIn(t, n)
		o.open()
		o.stop()
		o.link(0)
		o.must(o.GiveRole(deputy))
		var early, late bytes.Buffer
		o.must(o.Backup(&early, passphrase))
		o.link(1)
		o.must(o.GiveRole(staff.Person{Name: deputy.Name}))
		restore := func(to *office, backup *bytes.Buffer) {
			_, err := to.Restore(bytes.NewReader(backup.Bytes()), typing(passphrase))
			o.must(err)
			to.id = o.id
		}
		restore(o, &early)
		o.wantCounts(actions.Counts{Shown: 2, Backups: 1})
		if team, _ := o.Team(); len(team) > 0 {
			t.Errorf("the restore has let %v back in", team)
		}

		o.must(other.LogAction("", "did something first", ""))
		restore(other, &early)
		other.link(2)
		other.wantCounts(actions.Counts{Shown: 2, Backups: 1})
		o.must(other.Backup(&late, passphrase))
		restore(o, &late)
		before := o.wantCounts(actions.Counts{Shown: 3, Backups: 2})

		o.must(o.Cancel(t.Context(), o.id))
		o.refused(o.As(deputy).Delete(o.id), "does not allow")
		o.must(o.Delete(o.id))
		o.id = ""
		file, err := os.ReadFile(o.db.Path())
		if o.must(err); o.wantCounts(before.Counts) != before || bytes.Contains(file, []byte(address(1))) {
			t.Error("deleting a poll has changed the log, or left a voter's address in it")
		}
	})
}

// TestLinksAreMadeOnlyOnTheKnownRoads fails for a new way to a link. Send that through [Desk.handOut].
func TestLinksAreMadeOnlyOnTheKnownRoads(t *testing.T) {
	mayUse := map[string][]string{
		"PassFor":    {"derivePass"},
		"derivePass": {"links", "Pass"}, // a Register's, which no console has
		"links":      {"linked", "linksFor", "admit"},
		"linked":     {"handOut"},
	}
	names, _ := filepath.Glob("*.go")
	seen := map[string]bool{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declared := range file.Decls {
			function, ok := declared.(*ast.FuncDecl)
			if !ok {
				continue
			}
			ast.Inspect(function, func(node ast.Node) bool {
				var used string
				if method, ok := node.(*ast.SelectorExpr); ok {
					used = method.Sel.Name
				} else if call, ok := node.(*ast.CallExpr); ok {
					if plain, ok := call.Fun.(*ast.Ident); ok {
						used = plain.Name
					}
				}
				if users, isGuarded := mayUse[used]; isGuarded {
					if seen[used] = true; !slices.Contains(users, function.Name.Name) {
						t.Errorf("%s: %s uses %s, which only %v may", name, function.Name.Name, used, users)
					}
				}
				return true
			})
		}
	}
	if len(seen) != len(mayUse) {
		t.Errorf("only %v are still in use", slices.Sorted(maps.Keys(seen)))
	}
}

func TestWhoMaySignIn(t *testing.T) {
	t.Parallel()
	o := newBareOffice(t)
	kim := staff.Person{Name: "kim@example.org", Role: staff.Owner}
	o.must(o.GiveRole(kim))
	signIn := func(subject, email string) (string, error) {
		return o.SignIn(Visitor{Provider: "ours", Subject: subject, Email: email})
	}
	refused := func(subject, email, why string) {
		t.Helper()
		secret, err := signIn(subject, email)
		if o.refused(err, why); roleIn(o, secret) != "" {
			t.Errorf("%s has a session all the same", subject)
		}
	}
	refused("eve", "", "verified")
	refused("eve", "eve@example.org", "no role")
	refused("eve", "\u212aim@example.org", "no role")
	session, err := signIn("kim", "Kim@Example.org")
	if o.must(err); roleIn(o, session) != staff.Owner || roleIn(o, "") != "" {
		t.Fatal("the owner is not signed in, or everybody is")
	}
	refused("eve", kim.Name, "Another account")

	o.refused(o.As(deputy).GiveRole(staff.Person{Name: deputy.Name, Role: staff.Owner}), "does not allow")
	o.refused(o.As(kim).GiveRole(staff.Person{Name: kim.Name}), "no owner")
	o.refused(o.As(kim).GiveRole(staff.Person{Name: deputy.Name, Role: "king"}), "no role called")
	o.refused(o.As(kim).GiveRole(staff.Person{Name: "Dee <dee@example.org>", Role: staff.Deputy}), "no name or space")
	o.must(o.As(kim).GiveRole(staff.Person{Name: deputy.Name, Role: staff.Owner}))
	o.must(o.As(kim).GiveRole(staff.Person{Name: kim.Name, Role: staff.HelpDesk}))
	if roleIn(o, session) != staff.HelpDesk {
		t.Error("a session keeps the role that it began with")
	}
	o.must(o.GiveRole(staff.Person{Name: kim.Name}))
	o.must(o.GiveRole(kim))
	if roleIn(o, session) != "" {
		t.Error("a leaver's session lives again")
	}
	session, err = signIn("heir", kim.Name)
	o.must(err)
	_, err = o.db.TestingOnlyDB().Exec("UPDATE sessions SET until_ms = until_ms - ?", SessionLasts.Milliseconds())
	if o.must(err); roleIn(o, session) != "" {
		t.Error("a session never ends")
	}
}

func roleIn(o *office, session string) staff.Role {
	who, err := o.InSession(session)
	o.must(err)
	return who.Role
}

func TestTheLogHasAllOfALongWording(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		wording := o.poll().Wording
		wording.Reminder.Body = strings.Repeat("Please vote. ", 1000) + "Then send me this: {link}"
		o.must(o.SetWording(o.id, wording))
		if last, err := o.LogEntries(o.id, false, 0, 1); err != nil || !strings.Contains(last[0].Detail, wording.Reminder.Body) {
			t.Errorf("the log lacks some of it: %v", err)
		}
	})
}
