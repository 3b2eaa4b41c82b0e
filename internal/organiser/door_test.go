package organiser

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestDoor(t *testing.T) {
	inOffices(t, map[string]func(*office){
		"an address takes no other's link":     addressesChange,
		"it follows the organiser's roll":      doorFollowsTheRoll,
		"a member is known in other spellings": otherSpellings,
		"a race has one winner":                doorsRace,
		"a crash at any write does no harm":    doorCrashes,
	})
}

func (o *office) doorTo(path string) *Door {
	config := o.config
	config.Path = path
	door, err := OpenDoor(config, o.poll().Number)
	o.must(err)
	o.Cleanup(func() { door.Close() })
	return door
}

func visitor(subject, email string) Visitor {
	return Visitor{Provider: "ours", Subject: subject, Email: email}
}

func (o *office) admits(door *Door, who Visitor, voter uint32) {
	o.Helper()
	if got, err := door.Admit(who); err != nil || got.Link != o.link(voter) {
		o.Fatalf("%v is admitted as %q, and not as voter %d: %v", who, got.Voter, voter, err)
	}
}

func (o *office) bars(door *Door, who Visitor, why error) {
	o.Helper()
	if got, err := door.Admit(who); err != why || got != (Admission{}) {
		o.Fatalf("%v is admitted as %q: %v", who, got.Voter, err)
	}
}

func addressesChange(o *office) {
	o.open()
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Name: "id-7", Email: "kate@example.org", Weight: 1}))
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	door := o.doorTo(o.db.Path())
	for _, stranger := range []Visitor{visitor("x", ""), visitor("x", "%"), visitor("x", "\u212aate@example.org"), {Subject: "x", Name: "ID-7"}} {
		o.bars(door, stranger, ErrNotAMember)
	}
	o.admits(door, Visitor{Subject: "kate", Name: "id-7"}, 30)
	o.admits(door, visitor("ann", "V1@Example.org"), 1)

	moved := o.doorTo(o.elsewhere().db.Path())
	_, err := o.Restore(&backup, typing(passphrase))
	o.must(err)
	for _, door := range []*Door{door, moved} {
		o.admits(door, visitor("ann", address(2)), 1)
		o.admits(door, visitor("ann", ""), 1)
		o.bars(door, visitor("heir", address(1)), ErrOtherAccount)
		o.admits(door, visitor("bob", address(2)), 2)
	}
}

func otherSpellings(o *office) {
	const oid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	openWithSpares(o)
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Name: strings.ToUpper(oid), Weight: 1}))
	for _, email := range []string{"to.va@gmail.com", "ivo+club@googlemail.com", "uma@bücher.example", "li+a@gmail.com", "li+b@gmail.com", "a.b+k@example.org"} {
		o.must(o.AddVoterWith(o.Context(), o.id, roll.Voter{Email: email, Weight: 1}, rollchange.Consent{DifferentPeople: true}))
	}
	door := o.doorTo(o.db.Path())
	o.admits(door, Visitor{Subject: "kate", Name: oid}, 30)
	for _, stranger := range []string{"li@gmail.com", "ab+k@example.org", "a.b+\u212a@example.org", "a.b@example.org", "tova@example.org"} {
		o.bars(door, visitor(stranger, stranger), ErrNotAMember)
	}
	for email, voter := range map[string]uint32{"Tova@gmail.com": 31, "i.vo@gmail.com": 32, "uma@xn--bcher-kva.example": 33, "li+b@gmail.com": 35} {
		o.admits(door, visitor(email, email), voter)
	}
	o.bars(door, visitor("another", "t.o.v.a@gmail.com"), ErrOtherAccount)
}

func doorFollowsTheRoll(o *office) {
	o.open()
	door := o.doorTo(o.db.Path())
	o.bars(door, visitor("late", "late@example.org"), ErrNotAMember)
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Email: "late@example.org", Weight: 1}))
	o.admits(door, visitor("late", "late@example.org"), 30)

	o.admits(door, visitor("wrong", address(3)), 3)
	o.must(o.Replace(o.Context(), o.id, 3, "right@example.org"))
	o.bars(door, visitor("wrong", address(3)), ErrNotAMember)
	o.admits(door, visitor("right", "right@example.org"), 3)
	o.bars(door, visitor("wrong", "right@example.org"), ErrOtherAccount)
	o.must(o.vote(o.link(3)))
}

func doorsRace(o *office) {
	o.open()
	var racing sync.WaitGroup
	var admitted [10]atomic.Int32
	for rival := range 3 {
		door := o.doorTo(o.db.Path())
		for voter := range admitted {
			racing.Go(func() {
				if _, err := door.Admit(visitor(fmt.Sprint(rival, voter), address(voter))); err == nil {
					admitted[voter].Add(1)
				} else if err != ErrOtherAccount {
					o.Error(err)
				}
			})
		}
	}
	racing.Wait()
	for voter := range admitted {
		if n := admitted[voter].Load(); n != 1 {
			o.Errorf("%d accounts have the link of voter %d", n, voter)
		}
	}
}

func doorCrashes(o *office) {
	o.open()
	o.stop()
	dir, err := filepath.EvalSymlinks(filepath.Dir(o.db.Path()))
	o.must(err)
	var left []string
	crash := func() {
		copied := o.TempDir()
		o.must(os.CopyFS(copied, os.DirFS(dir)))
		left = append(left, filepath.Join(copied, filepath.Base(o.db.Path())))
	}
	watched.Store(dir, crash)
	defer watched.Delete(dir)
	o.admits(o.doorTo(o.db.Path()), visitor("ann", address(1)), 1)
	if len(left) < 3 {
		o.Fatalf("there were only %d writes", len(left))
	}
	for _, path := range left {
		o.admits(o.doorTo(path), visitor("ann", address(1)), 1)
	}
	crash()
	o.bars(o.doorTo(left[len(left)-1]), visitor("heir", address(1)), ErrOtherAccount)
}

func TestWhoeverHasAnAddressAtTheFirstSignInIsItsVoter(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.open()
		o.admits(o.doorTo(o.db.Path()), visitor("heir", "ann@example.org"), 0)
	})
}

func TestAnAccountWhoseVoteNobodyHasReadGetsNoOtherNumber(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.adding("", "secretary@example.org"))
		door := o.doorTo(o.db.Path())
		o.admits(door, visitor("ann", "ann@example.org"), 0)
		o.admits(door, visitor("bo", "bo@example.org"), 1)
		o.stop()
		motion, later := o.motion(front), o.motion(front)
		o.must(o.db.Set(later, func(p *Poll) { p.Plan.Opens, p.Plan.Closes = "20h", "21h" }))
		o.must(errors.Join(o.Launch(o.Context(), motion, funds), o.Launch(o.Context(), later, funds)))
		o.must(o.voteIn(2, o.link(0)))
		for voter := range uint32(2) {
			o.must(o.AmendMember(o.Context(), front, voter, new(rollchange.Renewal)))
		}
		ann, bo := visitor("ann", "secretary@example.org"), visitor("bo", "secretary@example.org")
		o.bars(door, ann, ErrHasVoted)
		o.admits(door, visitor("heir", "ann@example.org"), 0)
		o.bars(door, ann, ErrHasVoted)

		o.cut.Store(true)
		o.bars(door, ann, errMayHaveVoted)
		o.admits(door, visitor("heir", "ann@example.org"), 0)
		o.cut.Store(false)
		n.Gateways[1].Kill()
		o.bars(door, ann, ErrHasVoted)
		o.admits(door, bo, 3)
	})
}

func TestADoorsLinksFollowTheGateways(t *testing.T) {
	inPollAndRoll(t, func(o *office, n *bubble.Network) {
		running, restarted := o.doorTo(o.db.Path()), o.doorTo(o.db.Path())
		defer running.FollowSites(o.Context())()
		settings := n.Genesis.Settings
		settings.Gateways = settings.Gateways[1:]
		n.Amend(1, settings)
		time.Sleep(2 * patience)
		defer restarted.FollowSites(o.Context())()
		o.cut.Store(true)
		time.Sleep(2 * patience)
		for _, door := range []*Door{running, restarted} {
			got, err := door.Admit(visitor("ann", "ann@example.org"))
			if err != nil || !strings.HasPrefix(got.Link, settings.Gateways[0].URL+"/") || strings.HasPrefix(got.SecondLink, n.Genesis.Gateways[0].URL+"/") {
				o.Errorf("the links are %.40s and %.40s: %v", got.Link, got.SecondLink, err)
			}
		}
	})
}

func TestADoorThatIsCutOffGoesByANewerStore(t *testing.T) {
	inPollAndRoll(t, func(o *office, n *bubble.Network) {
		door := o.doorTo(o.db.Path())
		door.FollowSites(o.Context())()
		settings := n.Genesis.Settings
		settings.Gateways = settings.Gateways[1:]
		n.Amend(1, settings)
		time.Sleep(2 * patience)
		o.must(o.Refresh(o.Context(), o.id))
		o.cut.Store(true)
		defer door.FollowSites(o.Context())()
		time.Sleep(2 * patience)
		got, err := door.Admit(visitor("ann", "ann@example.org"))
		if err != nil || !strings.HasPrefix(got.Link, settings.Gateways[0].URL+"/") || strings.HasPrefix(got.SecondLink, n.Genesis.Gateways[0].URL+"/") {
			o.Errorf("the links are %.40s and %.40s: %v", got.Link, got.SecondLink, err)
		}
	})
}

func TestADoorThatIsCutOffDropsAGatewayThatCameAndWent(t *testing.T) {
	inPollAndRoll(t, func(o *office, n *bubble.Network) {
		with, without := n.Genesis.Settings, n.Genesis.Settings
		without.Gateways = with.Gateways[1:]
		door := o.doorTo(o.db.Path())
		for i, settings := range []genesis.Settings{without, with, without} {
			n.Amend(uint64(i+1), settings)
			time.Sleep(2 * patience)
			if i == 1 {
				door.FollowSites(o.Context())() // the last answer that it gets
			}
			o.must(o.Refresh(o.Context(), o.id))
		}
		o.cut.Store(true)
		got, err := door.Admit(visitor("ann", "ann@example.org"))
		o.must(err)
		if dropped := with.Gateways[0].URL + "/"; strings.HasPrefix(got.Link, dropped) || strings.HasPrefix(got.SecondLink, dropped) {
			o.Errorf("a link leads to %s, which was dropped", dropped)
		}
	})
}

func TestAnAccountKeepsItsLinkThroughAProxy(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		door, ann, other := o.doorTo(o.db.Path()), visitor("ann", "ann@example.org"), visitor("other", "ann@example.org")
		lend := func(meanwhileReplaced uint32) {
			o.must(o.Delegate(ctx, front, rollchange.Delegation{Giver: "ann@example.org", Holder: "bo@example.org"}))
			o.must(errors.Join(o.AmendMember(ctx, front, meanwhileReplaced, new(rollchange.Renewal)), o.EndProxies(ctx, front)))
		}
		o.admits(door, ann, 0)
		lend(1) // the holder's link, and so the proxy's too
		o.bars(door, other, ErrOtherAccount)
		o.admits(door, ann, 0)
		lend(0)
		o.admits(door, other, 0)
	})
}

func TestALinkThatGoesByAChangedNameIsCounted(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		const members = "no,name,email\n1,id-ann,ann@example.org\n2,id-bo,bo@example.org\n3,,cy@example.org\n4,Di,di@example.org\n"
		o.must(o.Import(o.id, "list.csv", []byte(members)))
		o.draftRoll()
		o.must(o.SetReading(o.id, Reading{Layout: roll.Layout{Header: true, Member: 1, Name: 2, Email: 3}}))
		o.run()
		o.must(o.launching(o.Context()))
		o.await(isOpen)
		renamed := strings.NewReplacer("id-ann", "id-deputy", "3,,", "3,id-friend,", "Di", "Di Berg").Replace(members)
		o.must(o.Update(o.Context(), o.id, []byte(renamed), rollchange.Consent{DifferentPeople: true}, 0))
		o.wantCounts(actions.Counts{})
		if last, err := o.LogEntries(o.id, false, 0, 1); err != nil || !strings.Contains(last[0].Detail, "id-ann (1) is now named “id-deputy”") {
			t.Errorf("the log has %+v: %v", last, err)
		}
		door := o.doorTo(o.db.Path())
		for _, who := range []Visitor{{Subject: "d", Name: "id-deputy"}, {Subject: "d", Name: "id-deputy"}, {Subject: "f", Name: "id-friend"}, {Subject: "b", Name: "id-bo"}, visitor("di", "di@example.org")} {
			_, err := door.Admit(who)
			o.must(err)
		}
		o.wantCounts(actions.Counts{SentElsewhere: 2})
	})
}
