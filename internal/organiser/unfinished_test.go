package organiser

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func (o *office) wantListed(id, selection string, want ...uint32) {
	o.Helper()
	voters, err := o.Voters(id, selection, "")
	o.must(err)
	var got []uint32
	for _, v := range voters {
		got = append(got, v.ID)
	}
	if !slices.Equal(got, want) {
		o.Errorf("%s lists %v, and not %v", selection, got, want)
	}
}

// takeMail marks a poll's waiting messages as sent, and returns whom they were for.
func (o *office) takeMail(id string) (to []uint32) {
	o.must(o.db.Transact(func(tx *store.Tables) error {
		for {
			m, err := tx.Messages.Next(id, store.Turn{Now: time.Now(), Reminders: true})
			if m == nil {
				return err
			}
			to = append(to, m.Voter)
			if err := tx.Messages.Mark(id, *m, "sent", "", time.Now()); err != nil {
				return err
			}
		}
	}))
	slices.Sort(to)
	return to
}

func (o *office) wantMail(id string, want ...uint32) {
	o.Helper()
	if got := o.takeMail(id); !slices.Equal(got, want) {
		o.Errorf("mail goes to %v, and not to %v", got, want)
	}
}

// readContests is for a desk that is not running.
func (o *office) readContests() (contests []ContestStatus) {
	time.Sleep(3 * time.Second)
	contests, err := o.Contests(o.id)
	for _, contest := range contests {
		err = errors.Join(err, o.Refresh(o.Context(), contest.ID))
	}
	o.must(errors.Join(err, o.Refresh(o.Context(), o.id)))
	return contests
}

// inElection has mailed the invitations of [office.draftElection]. Members 0, 3 and 6 are of the North, and 1, 4 and 7 of the South.
func inElection(t *testing.T, test func(o *office, front string, contests []ContestStatus)) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.draftElection()
		written := twoRegions()
		written.MinBallots = 1
		o.must(o.SaveDraft(o.id, written))
		o.open()
		o.stop()
		o.must(o.db.Change(o.id, func(tx *store.Tables, p *Poll) error {
			p.Inviting = true
			return tx.Messages.QueueInvitations(p)
		}))
		o.wantMail(o.id, 0, 1, 3, 4, 6, 7)
		test(o, front, o.readContests())
	})
}

func TestWhoeverHasAContestOrAProxyLeftHasNotFinished(t *testing.T) {
	inElection(t, func(o *office, front string, contests []ContestStatus) {
		all, north, south := contests[0].Number, contests[1].Number, contests[2].Number
		wantUnfinished := func(want ...uint32) {
			t.Helper()
			o.readContests()
			o.wantListed(o.id, "not-voted", want...)
			o.must(o.db.Transact(func(tx *store.Tables) error {
				_, err := tx.Messages.QueueReminders(o.id)
				return err
			}))
			if s := o.status(); s.ToVote != len(want) || s.Progress.Reminding != len(want) {
				t.Errorf("%d are yet to vote and %d being reminded, and not %d", s.ToVote, s.Progress.Reminding, len(want))
			}
			o.wantMail(o.id, want...)
		}
		o.must(errors.Join(o.voteIn(all, o.link(0)), o.voteIn(all, o.link(1)), o.voteIn(all, o.link(3)), o.voteIn(north, o.link(3))))
		wantUnfinished(0, 1, 4, 6, 7)
		partly, err := o.db.Voters.Get(o.id, 0)
		o.must(err)
		if m := outbox.Compose(o.poll(), func(Voter) (string, string) { return "link", "" }, store.Waiting{Kind: store.KindReminder}, partly); !strings.Contains(m.Body, "still have a vote") {
			t.Errorf("one who has voted in part is told: %s", m.Body)
		}

		o.must(o.Delegate(o.Context(), front, rollchange.Delegation{Giver: address(4), Holder: address(3), OtherPollsToo: true}))
		o.takeMail(o.id)
		_, proxy, _ := strings.Cut(o.link(3), organising.ProxyMark)
		proxy, _, _ = strings.Cut(organising.VotePath+proxy, "~")
		o.must(o.voteIn(all, proxy))
		wantUnfinished(0, 1, 3, 4, 6, 7)
		o.must(o.voteIn(south, proxy))
		wantUnfinished(0, 1, 6, 7)

		o.must(o.CloseNow(o.Context(), contests[1].ID))
		time.Sleep(20 * time.Second)
		wantUnfinished(1, 6, 7)
		_, err = o.Voters(front, "not-voted", "")
		o.refused(err, "not in the roll")
	})
}

func TestAReplacedLinkIsAlwaysSent(t *testing.T) {
	inElection(t, func(o *office, front string, contests []ContestStatus) {
		o.must(errors.Join(o.voteIn(contests[0].Number, o.link(0)), o.voteIn(contests[0].Number, o.link(1)), o.voteIn(contests[2].Number, o.link(1))))
		o.must(o.voteIn(contests[1].Number, o.link(3)))
		o.readContests()
		replace := func(members ...uint32) {
			for _, member := range members {
				o.must(o.AmendMember(o.Context(), o.id, member, new(rollchange.Renewal)))
			}
		}
		replace(0, 1)
		if s := o.status(); s.Progress.Inviting != 2 || s.Progress.NotNeeded > 0 || s.AwaitingLinks > 0 {
			t.Errorf("the mail stands at %+v, and %d await a link", s.Progress, s.AwaitingLinks)
		}
		o.wantMail(o.id, 0, 1)
		o.wantMail(front)

		// The roll itself has invited nobody, and never had a link for member 2, of the West.
		o.must(o.CloseNow(o.Context(), o.id))
		time.Sleep(20 * time.Second)
		o.readContests()
		replace(1)
		o.must(o.AmendMember(o.Context(), front, 2, new(rollchange.Renewal)))
		o.wantMail(front, 1)
		o.wantListed(front, "new-link", 2)
		_, err := o.Link(front, 2)
		o.must(err)
		o.wantListed(front, "new-link")
	})
}

func TestAHoldersMailHasItsOwnSubject(t *testing.T) {
	p, subjects := newPoll(draft("1h")), map[string]bool{}
	for held := range 3 {
		m := outbox.Compose(p, func(Voter) (string, string) { return "link", "" }, store.Waiting{Kind: store.KindInvitation}, Voter{Holds: make([]Member, held)})
		subjects[m.Subject] = true
	}
	if len(subjects) != 3 {
		t.Errorf("the subjects are %v", subjects)
	}
}

func TestNobodyWhoLeftBeforeTheCloseIsWaitedFor(t *testing.T) {
	inElection(t, func(o *office, front string, contests []ContestStatus) {
		ctx, north := o.Context(), contests[1].ID
		o.must(errors.Join(o.voteIn(contests[0].Number, o.link(0)), o.voteIn(contests[1].Number, o.link(0)), o.voteIn(contests[2].Number, o.link(1))))
		o.must(errors.Join(o.AmendMember(ctx, front, 0, nil), o.AmendMember(ctx, front, 4, nil), o.AmendMember(ctx, front, 3, &rollchange.Renewal{Group: "South"})))
		want := func(notVoted ...uint32) {
			t.Helper()
			o.readContests()
			o.wantListed(o.id, "not-voted", notVoted...)
			o.wantListed(o.id, "voted", 0, 1)
			o.wantListed(north, "not-voted", 6)
			var inGroups int
			s := o.status()
			for _, group := range s.Groups {
				inGroups += group.Voters
			}
			if s.Voted != 2 || s.Voters != 5 || inGroups != 5 {
				t.Errorf("the turnout is %d of %d, and the groups have %d", s.Voted, s.Voters, inGroups)
			}
		}
		want(1, 3, 6, 7)
		o.must(o.CloseNow(ctx, o.id))
		time.Sleep(20 * time.Second)
		o.readContests()
		o.must(o.AmendMember(ctx, front, 7, nil)) // too late to change who did not vote
		want(3, 6, 7)
	})
}

func TestNewLinksFollowInvitationsThatWentFromARollsPoll(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.openMotionWith(front, 0)
		o.await(hasVoted(1))
		o.stop()
		o.must(o.db.Change(o.id, func(tx *store.Tables, p *Poll) error {
			p.Inviting = true
			return tx.Messages.QueueInvitations(p)
		}))
		o.wantMail(o.id, 1)
		o.must(errors.Join(o.AmendMember(ctx, o.id, 1, new(rollchange.Renewal)), o.adding("Di", "di@example.org")))
		o.wantMail(o.id, 1, 3)
		o.must(o.Delegate(ctx, front, rollchange.Delegation{Giver: "Cy Lée", Holder: "ann@example.org"}))
		o.wantMail(o.id, 0)
		o.wantMail(front)
	})
}

func TestANewLinkThatAClosedElectionHadYetToSendGoesFromTheRoll(t *testing.T) {
	inElection(t, func(o *office, front string, _ []ContestStatus) {
		o.must(o.AmendMember(o.Context(), o.id, 1, new(rollchange.Renewal)))
		o.must(o.Cancel(o.Context(), o.id))
		o.readContests()
		o.Outbox.NewSender("").Step(o.Context()) // which has no mail server
		o.wantMail(o.id)
		o.wantMail(front, 1)
		o.wantListed(front, "new-link")
	})
}

func TestARestorePausesNoRollThatHasNothingToRepeat(t *testing.T) {
	inElection(t, func(o *office, front string, _ []ContestStatus) {
		o.restoreAt(o)
		if roll, err := o.Status(front); err != nil || roll.Paused || !o.status().Paused {
			t.Errorf("paused is %t of the roll, and %t of its election: %v", roll.Paused, o.status().Paused, err)
		}
		o.must(o.db.Set(front, func(p *Poll) { p.Inviting = true }))
		o.restoreAt(o)
		if roll, err := o.Status(front); err != nil || !roll.Paused {
			t.Errorf("a roll that sends invitations is not paused: %v", err)
		}
	})
}
