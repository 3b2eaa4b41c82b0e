package organiser

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// wiredOfficeIn is officeIn with a wire that can fail.
func wiredOfficeIn(t *testing.T, n *bubble.Network) *office {
	o, link := officeIn(t, n), n.NewHTTPClient()
	c, err := client.New(client.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL}, HTTPClient: &http.Client{Transport: o}})
	o.must(err)
	o.transport, o.config.Client = link.Transport, c
	t.Cleanup(link.CloseIdleConnections)
	return o
}

// inClub gives a test a draft for Ann, Bo and Cy, who has no address.
func inClub(t *testing.T, test func(*office, *bubble.Network)) {
	t.Parallel()
	charging := func(g *genesis.Genesis) {
		g.WriteCharge = 1
		for i := range g.Accounts {
			g.Accounts[i].Balance++
		}
	}
	bubble.Run(t, bubble.Config{Gateways: 2, Genesis: charging}, func(t *testing.T, n *bubble.Network) {
		test(clubIn(t, n), n)
	})
}

func clubIn(t *testing.T, n *bubble.Network) *office {
	o := wiredOfficeIn(t, n)
	o.must(o.Import(o.id, "list.csv", []byte("name,email\nAnn Berg,ann@example.org\nBo,bo@example.org\nCy Lée,\n")))
	return o
}

func (o *office) adding(name, email string) error {
	return o.AddVoter(o.Context(), o.id, roll.Voter{Name: name, Email: email, Weight: 1})
}

func TestALargeChangeIsMadeWholeOrNotAtAll(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		whole := func(weight uint64) rollchange.Request {
			edit := rollchange.Request{IsWhole: true, Many: true}
			for i := range 2500 {
				edit.Join = append(edit.Join, roll.Voter{Email: address(i), Weight: weight})
			}
			return edit
		}
		front, ctx := o.makeRollCalmly(), o.Context()
		o.stop()
		o.must(o.Amend(ctx, front, whole(1)))
		o.config.Payer = deriveRegistrar(n.Treasury, "payer", nil)
		fund := func(links uint64) {
			o.must(n.Client.Transfer(ctx, n.Treasury, keyfile.Public(o.config.Payer), links*n.Genesis.WriteCharge))
		}
		wantWeight := func(want uint64) {
			o.Helper()
			e, err := o.electorate(front)
			if o.must(err); e.Crowds.Size().Weight != want {
				o.Fatalf("the roll has %v", e.Crowds)
			}
		}
		fund(2499)
		o.refused(o.Amend(ctx, front, whole(10)), "holds too little")
		wantWeight(2500)

		// The coins go elsewhere between two writes.
		fund(1)
		o.must(o.beginChange(ctx, front, whole(10), nil))
		var writes int
		_, err := o.settleChange(ctx, front, func(ctx context.Context) (context.Context, context.CancelFunc) {
			if writes++; writes == 2 {
				o.must(n.Client.Transfer(ctx, o.config.Payer, keyfile.Public(n.Treasury), 1000*n.Genesis.WriteCharge))
			}
			return context.WithCancel(ctx)
		})
		if half, _ := errors.AsType[HalfMadeError](err); half.Made != 1000 || api.ReasonOf(err) != api.Reason_REASON_INSUFFICIENT_FUNDS {
			o.Fatal(err)
		}
		o.refused(o.Launch(ctx, o.motion(front), funds), "still being changed")
		fund(1100)
		o.restart()
		o.await(func(Status) bool { return !o.poll().IsBeingAmended() })
		wantWeight(25000)
	})
}

func TestANamesakeIsAskedAbout(t *testing.T) {
	for name, launch := range map[string]func(*office){"poll": (*office).open, "roll": func(o *office) { o.makeRollCalmly() }} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(o *office, _ *bubble.Network) {
				launch(o)
				o.refused(o.adding("LEE, Cy", "cy@example.org"), "same person")
				o.refused(o.adding("Ann Berg", "berg@example.org"), "same person")
				o.refused(o.adding("Ann Berg", ""), "same person")
				o.refused(o.adding("Di", "ann@example.org"), "a voter already")
				o.refused(o.adding("Cy Lée", ""), "a voter already")
				o.must(o.Replace(o.Context(), o.id, 1, "moved@example.org"))
				o.refused(o.adding("", "bo@example.org"), "same person")
				o.must(o.AddVoterWith(o.Context(), o.id, roll.Voter{Name: "Ann Berg", Email: "berg@example.org", Weight: 1}, rollchange.Consent{DifferentPeople: true}))
				o.await(hasVoters(4))
			})
		})
	}
}

func TestAnAccountGetsNoSecondNumberWhileItsVoteCounts(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, door, link := o.makeRollCalmly(), o.doorTo(o.db.Path()), o.link(0)
		o.admits(door, visitor("ann", "ann@example.org"), 0)
		o.id = o.motion(front)
		o.must(o.launching(o.Context()))
		o.must(o.voteIn(o.await(isOpen).Number, link))
		o.must(o.AmendMember(o.Context(), front, 0, nil))
		o.refused(o.adding("", "new@example.org"), "may have voted")
		o.must(o.AddVoterWith(o.Context(), front, roll.Voter{Email: "new@example.org", Weight: 1}, rollchange.Consent{DifferentPeople: true}))
		o.bars(door, visitor("ann", "new@example.org"), ErrHasVoted)
		o.must(o.CloseNow(o.Context(), o.id))
		o.await(func(s Status) bool { return s.Stage == Complete })
		o.id = front
		o.admits(door, visitor("ann", "new@example.org"), 3)
	})
}

func TestAnEmptiedAddressGetsNoNewLink(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.must(o.Replace(o.Context(), o.makeRollCalmly(), 0, ""))
		if ann, err := o.db.Voters.Get(o.id, 0); err != nil || ann.Email != "" || ann.Generation != 1 {
			o.Errorf("she is %+v: %v", ann, err)
		}
	})
}

func TestConsentToOneRareWeightIsForThatVoterAlone(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.AddVoterWith(o.Context(), front, roll.Voter{Name: "Di", Weight: 7}, rollchange.Consent{VotesMayShow: true}))
		o.refused(o.AddVoter(o.Context(), front, roll.Voter{Name: "Ed", Weight: 9}), "Weights are public")
	})
}

func TestNobodyIsCalledAbsentWhoseVoteCanNoLongerBeRead(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.open()
		var backup bytes.Buffer
		o.must(o.Backup(&backup, passphrase))
		o.must(o.vote(o.link(0)))
		time.Sleep(4 * time.Minute)
		o.stop()
		want := func(marks string) {
			o.Helper()
			voters, err := o.Voters(o.id, "all", "")
			if o.must(err); voters[0].HasVoted()+" "+voters[1].HasVoted() != marks {
				o.Errorf("want %s: %+v", marks, voters)
			}
		}
		want("yes no")
		_, err := o.Restore(&backup, typing(passphrase))
		o.must(err)
		o.gone.Store(new("/ListRows"))
		o.refused(o.Refresh(o.Context(), o.id), "no longer keeps")
		want("unknown unknown")
	})
}

func TestAResultThatAResetHasFailedIsNotServed(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		o.config.Render = func(*observing.Result) (map[string][]byte, error) { return map[string][]byte{"txt": []byte("b")}, nil }
		o.open()
		old := n.CopyLedger()
		o.must(o.vote(o.link(0)))
		time.Sleep(3 * time.Minute)
		o.await(func(s Status) bool { return s.HasResult })
		n.ResetTo(old)
		n.Start()
		o.await(func(s Status) bool { return s.Stage == Failed })
		_, err := o.Result(o.id, "txt")
		o.refused(err, "No vote in it counts")
	})
}

func TestAnInvitationToRankSaysThatRankingsArePublished(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		ranked := draft("1h")
		ranked.Questions[0].Kind = "stv"
		o.must(o.SaveDraft(o.id, ranked))
		o.open()
		i, err := o.issuer(o.id)
		o.must(err)
		ann, err := o.db.Voters.Get(o.id, 0)
		var letter strings.Builder
		o.must(errors.Join(err, o.WriteLetters(&letter, o.id, []Voter{ann})))
		m := outbox.Compose(i.Poll, i.links, store.Waiting{ID: 1, Kind: store.KindInvitation}, ann)
		for _, text := range []string{m.Body, m.HTML, letter.String()} {
			if strings.Contains(text, "only the totals") || !strings.Contains(text, "ranking is published") {
				o.Error(text)
			}
		}
	})
}

func TestAReadingOfOneFileIsNotSavedForAnother(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		stale := o.poll().Reading
		o.must(o.SetReading(o.id, stale))
		o.must(o.Import(o.id, "list.csv", []byte("name,email\nBo,bo@example.org\n")))
		o.refused(o.SetReading(o.id, stale), "Another file")
	})
}

func TestARestoredDraftWhoseMergeCrossedColumnsIsNotPaidTwice(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.must(o.Import(o.id, "list.csv", []byte("name,region,grade\nAnn,1,3\nBo,2,1\nCy,3,2\n")))
		reading, merge := o.poll().Reading, map[string]string{"3": "2"}
		reading.Layout.Group, reading.Layout.MoreGroups, reading.Regroup = 2, []int{3}, merge
		o.must(o.SetReading(o.id, reading))
		var backup bytes.Buffer
		o.must(o.Backup(&backup, passphrase))
		reading.Regroup, reading.Merges = nil, map[int]map[string]string{2: merge, 3: merge} // which is what version 3.0 made of it
		o.must(o.SetReading(o.id, reading))
		o.must(o.launching(o.Context()))
		_, err := o.Restore(&backup, typing(passphrase))
		o.must(err)
		o.open()
		o.wantOnePoll()
	})
}

func TestAnUpdateMarksThoseWhoLeftInVersion3(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.must(o.beginChange(ctx, front, rollchange.Request{Leave: []string{"Cy Lée"}}, func(plan rollchange.Plan, _ uint64) error {
			plan.Amendment.Members[0].Generation = 1
			return nil
		}))
		o.await(hasVoters(2))
		o.must(o.Amend(ctx, front, rollchange.Request{IsWhole: true, Join: roll.Roll{{Email: "ann@example.org", Weight: 1}, {Email: "bo@example.org", Weight: 1}}}))
		o.id = o.motion(front)
		o.must(o.launching(ctx))
		if o.await(isOpen); o.poll().Job.Voters() != 2 {
			o.Errorf("the poll's roll is %v", o.poll().Job.Roll)
		}
	})
}

func TestAMotionsListStandsThoughVersion3ChangedTheRoll(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, link, ctx := o.makeRollCalmly(), o.link(0), o.Context()
		o.id = o.motion(front)
		o.must(o.launching(ctx))
		o.must(o.voteIn(o.await(isOpen).Number, link))
		o.must(o.CloseNow(ctx, o.id))
		o.await(func(Status) bool { return o.poll().IsOver() })
		o.must(errors.Join(o.AmendMember(ctx, front, 0, nil), o.adding("Di", "")))
		_, err := o.db.TestingOnlyDB().Exec("DELETE FROM history")
		o.must(errors.Join(err, o.db.Set(front, func(p *Poll) { p.Standing.HistoryFrom = nil })))
		voters, err := o.Voters(o.id, "all", "")
		if o.must(err); len(voters) != 3 || !voters[0].Voted || voters[2].Name != "Cy Lée" {
			o.Errorf("%+v", voters)
		}
	})
}

func TestPublicTurnoutCountsOneWhoReturns(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.must(o.AmendMember(ctx, front, 1, nil))
		o.id = o.motion(front)
		o.must(o.launching(ctx))
		number := o.await(isOpen).Number
		o.must(errors.Join(o.AmendMember(ctx, front, 0, nil), o.adding("Bo", "bo@example.org")))
		job, err := n.Client.Job(ctx, number)
		if o.must(err); job.Voters() != 3 {
			o.Errorf("three could vote, and turnout is of %d", job.Voters())
		}
	})
}

func TestPublicTurnoutOutlastsARestartOfTheLedger(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.must(errors.Join(o.adding("Di", ""), o.AmendMember(ctx, front, 1, nil)))
		o.id = o.motion(front)
		o.must(o.launching(ctx))
		number := o.await(isOpen).Number
		o.must(o.AmendMember(ctx, front, 0, nil))
		for _, replica := range n.Replicas {
			replica.Restart()
			replica.AwaitReady()
		}
		for i, returner := range []string{"ann@example.org", "bo@example.org"} {
			o.must(o.adding("", returner))
			job, err := n.Client.Job(ctx, number)
			if o.must(err); int(job.Voters()) != 3+i {
				o.Errorf("once %s is back, turnout is of %d", returner, job.Voters())
			}
		}
	})
}

func TestPublicTurnoutLeavesOutThoseWhomVersion3Removed(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		front := o.makeRollCalmly()
		o.removeAsVersion3(front, "Cy Lée")
		copied := o.elsewhere()
		balance := func() uint64 {
			coins, err := n.Client.Balance(o.Context(), keyfile.Public(n.Treasury))
			o.must(err)
			return coins
		}
		for _, o := range []*office{o, copied} {
			o.id = o.motion(front)
			review, err := o.Review(o.Context(), o.id)
			o.must(err)
			before := balance()
			o.must(errors.Join(o.Launch(o.Context(), o.id, review.Price), o.Refresh(o.Context(), o.id)))
			if job, paid := o.poll().Job, before-balance(); job.Voters() != 2 || job.Spec().RollRevision != 2 || paid > review.Price {
				o.Errorf("the poll's roll is %v, and %d was paid for a price of %d", job.Roll, paid, review.Price)
			}
		}
	})
}

// wantListWithoutAReturner has Bo away during a motion, with no history kept. Cy's link has been replaced so often.
func (o *office) wantListWithoutAReturner(replacements int) {
	front := o.makeRollCalmly()
	for range replacements {
		o.must(o.AmendMember(o.Context(), front, 2, new(rollchange.Renewal)))
	}
	o.removeAsVersion3(front, "bo@example.org")
	o.openMotionWith(front, 0)
	o.must(o.CloseNow(o.Context(), o.id))
	o.await(func(Status) bool { return o.poll().IsOver() })
	o.must(o.AddVoter(o.Context(), front, member("Bo", "bo@example.org")))
	_, err := o.db.TestingOnlyDB().Exec("DELETE FROM history")
	o.must(errors.Join(err, o.db.Set(front, func(p *Poll) { p.Standing.HistoryFrom = nil })))
	if voters, err := o.Voters(o.id, "all", ""); err != nil || len(voters) != 2 || voters[1].Name != "Cy Lée" {
		o.Errorf("the motion lists %+v, %v", voters, err)
	}
}

func TestAMotionDoesNotListOneWhoWasAwayUnderVersion3(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) { o.wantListWithoutAReturner(0) })
}

func TestBugASpellAwayUnderVersion3PassesForTwoReplacedLinks(t *testing.T) {
	if bugtest.Open(t, `the motion lists .*Name:Bo\b`) {
		return
	}
	inClub(t, func(o *office, _ *bubble.Network) { o.wantListWithoutAReturner(2) })
}

func TestACopyThatMissedTheMarksStillListsVersion3sLeavers(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.openMotionWith(front, 0)
		o.must(o.CloseNow(o.Context(), o.id))
		o.await(func(Status) bool { return o.poll().IsOver() })
		o.removeAsVersion3(front, "bo@example.org")
		o.stop()
		o.must(o.db.Set(front, func(p *Poll) { p.Standing.LeaversDated = false }))
		old := o.elsewhere()
		o.must(errors.Join(o.Launch(o.Context(), o.motion(front), funds), old.Refresh(o.Context(), front)))
		if voters, err := old.Voters(o.id, "all", ""); len(voters) != 3 {
			o.Errorf("%+v, %v", voters, err)
		}
	})
}
