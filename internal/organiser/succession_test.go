package organiser

import (
	"bytes"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func member(name, email string) roll.Voter { return roll.Voter{Name: name, Email: email, Weight: 1} }

// clubWith is the whole club, with this name at Ann's address.
func clubWith(name string, more ...roll.Voter) rollchange.Request {
	return rollchange.Request{IsWhole: true, Many: true, Join: append(roll.Roll{member(name, "ann@example.org"), member("Bo", "bo@example.org"), member("Cy Lée", "")}, more...)}
}

// openMotionWith has one member vote in a new motion.
func (o *office) openMotionWith(front string, voter uint32) {
	link := o.link(voter)
	o.id = o.motion(front)
	o.must(o.launching(o.Context()))
	o.must(o.voteIn(o.await(isOpen).Number, link))
}

func TestAPredecessorWhoHasVotedCountsAsALeaver(t *testing.T) {
	for name, succeed := range map[string]func(o *office, front string){
		"update": func(o *office, front string) {
			o.refused(o.Amend(o.Context(), front, clubWith("Di", member("", "own@example.org"))), "could vote twice")
			o.must(o.Amend(o.Context(), front, clubWith("Di")))
			o.must(o.Amend(o.Context(), front, clubWith("Ed")))
		},
		"remove and add": func(o *office, front string) {
			o.must(o.AmendMember(o.Context(), front, 0, nil))
			o.must(o.adding("Di", "ann@example.org"))
		},
		"restore": func(o *office, front string) {
			var backup bytes.Buffer
			o.must(o.Backup(&backup, passphrase))
			o.must(o.Amend(o.Context(), front, clubWith("Di")))
			_, err := o.Restore(&backup, typing(passphrase))
			o.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(o *office, _ *bubble.Network) {
				front := o.makeRollCalmly()
				o.openMotionWith(front, 0)
				succeed(o, front)
				o.refused(o.adding("", "own@example.org"), "Ann Berg has left")
				o.must(o.AddVoterWith(o.Context(), front, member("", "own@example.org"), rollchange.Consent{DifferentPeople: true}))
			})
		})
	}
}

func TestAPredecessorWhoHasNotVotedIsAddedUnasked(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.openMotionWith(front, 1)
		o.must(o.Amend(o.Context(), front, clubWith("Di")))
		o.must(o.adding("Ann Berg", "own@example.org"))
	})
}

func TestADeletedRollLeavesNoFormerName(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.Amend(o.Context(), front, clubWith("Di")))
		o.must(o.Delete(front))
		var left int
		if o.must(o.db.TestingOnlyDB().QueryRow("SELECT count(*) FROM successions").Scan(&left)); left != 0 {
			o.Errorf("%d are left", left)
		}
	})
}

func TestAMemberIsKnownUnderANewAddress(t *testing.T) {
	for name, launch := range map[string]func(*office){"poll": (*office).open, "roll": func(o *office) { o.makeRollCalmly() }} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(o *office, _ *bubble.Network) {
				roomy := draft("1h")
				roomy.Spare = new(uint32(20))
				o.must(o.SaveDraft(o.id, roomy))
				launch(o)
				for _, v := range [][2]string{{"", "di.fox@old.example"}, {"Ed K. Orr", "home+ed@example.org"}, {"Ed M. Orr", "home+jr@example.org"}, {"", "bo@other.example"}} {
					o.must(o.adding(v[0], v[1]))
				}
				for _, v := range [][2]string{
					{"", "Ann.Berg@new.example"}, {"Mrs Holm", "berg_ann@new.example"}, {"Ann M. Berg", "x@new.example"}, {"", "bo+club@example.org"},
					{"", "di.fox@new.example"}, {"Di Fox", ""}, {"Ed Orr", ""}, {"", "home@example.org"},
				} {
					o.refused(o.adding(v[0], v[1]), "same person")
				}
			})
		})
	}
}

func TestARowThatResemblesNoMembersIsAnotherVoter(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.open()
		o.must(o.vote(o.link(0)))
		o.must(o.adding("Mrs Holm", "treasurer@new.example")) // who may be Ann Berg, under her married name
		o.must(o.vote(o.link(3)))
	})
}

func TestAnAdditionThatRepeatsAMemberIsAskedAbout(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.stop()
		o.refused(o.adding("", "'bo@example.org'"), "has a link already")
		edit := rollchange.Request{Join: clubWith("Ann Berg", member("Ann Berg", "ann@work.example")).Join}
		o.refused(o.Amend(o.Context(), front, edit), "has a link already")
		edit.DifferentPeople = true
		o.must(o.Amend(o.Context(), front, edit))
	})
}

// inPollAndRoll runs a test on the club's open poll, and on its standing roll. The desk is not running.
func inPollAndRoll(t *testing.T, test func(*office, *bubble.Network)) {
	t.Parallel()
	for name, launch := range map[string]func(*office){"poll": (*office).open, "roll": func(o *office) { o.makeRollCalmly() }} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(o *office, n *bubble.Network) {
				launch(o)
				o.stop()
				test(o, n)
			})
		})
	}
}

func TestARestoreKeepsFormerAddresses(t *testing.T) {
	inPollAndRoll(t, func(o *office, _ *bubble.Network) {
		restore := o.backUp()
		o.must(o.Replace(o.Context(), o.id, 1, "moved@example.org"))
		restore()
		o.refused(o.adding("", "bo@example.org"), "has a link already")
	})
}

func TestAFormerAddressIsKnownWithOrWithoutQuotes(t *testing.T) {
	inPollAndRoll(t, func(o *office, _ *bubble.Network) {
		o.must(o.Replace(o.Context(), o.id, 1, "'moved@example.org'"))
		o.must(o.Replace(o.Context(), o.id, 1, "settled@example.org"))
		o.refused(o.adding("", "'bo@example.org'"), "has a link already")
		o.refused(o.adding("", "moved@example.org"), "has a link already")
	})
}
