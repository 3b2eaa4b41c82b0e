package organiser

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestOneGatewayUsesUpAllOfAPollsSpareLinks(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		before, _ := o.Status(o.id)

		reform := withLiar(o, network, network.GatewayURLs(), altering("GetJob", func(r *api.GetJobResponse) {
			r.Job.Roll = &api.Roll{Size: r.Job.Spec().MaxVoters - 1}
		}), slow)
		o.AddVoter(o.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}) // it may as well refuse
		reform()

		if err := o.Replace(o.Context(), o.id, 5, "right@example.org"); err != nil {
			t.Errorf("the poll had %d spare links, and one voter was added. With honest gateways again, a misdirected link gets: %s", before.Spare, Explain(err))
		}
	})
}

func TestOneGatewayGivesAnAddedVoterAnothersLink(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		restored := o.elsewhere()
		o.must(o.Replace(o.Context(), o.id, 5, address(5)))
		theirs := o.link(5)
		o = restored

		reform := withLiar(o, network, network.GatewayURLs(), altering("GetJob", func(r *api.GetJobResponse) { r.Job.Roll = nil }), slow)
		o.AddVoter(o.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}) // it may as well refuse
		reform()

		late, err := o.Voters(o.id, "all", "Late")
		o.must(err)
		if len(late) > 0 && o.link(late[0].ID) == theirs {
			o.must(o.vote(o.link(late[0].ID)))
			t.Errorf("the added voter was given the very link of another, who then gets: %v", o.vote(theirs))
		}
	})
}

func TestAVoterAddedAgainAfterARestoreVotesTwice(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	restore := o.backUp()
	late := roll.Voter{Email: "late@example.org", Weight: 1}
	o.must(o.AddVoter(o.Context(), o.id, late))
	first := o.link(30)
	o.await(func(Status) bool {
		p, err := o.db.Polls.Get(o.id)
		return err == nil && p.Job.RollSize() == 31
	})
	restore()
	o.must(o.Refresh(o.Context(), o.id))
	status, _ := o.Status(o.id)
	if o.AddVoter(o.Context(), o.id, late) != nil {
		return
	}
	voters, err := o.Voters(o.id, "all", late.Email)
	o.must(err)
	if o.vote(first) == nil && o.vote(o.link(voters[0].ID)) == nil {
		t.Errorf("the network's roll had 31 and the console listed %d, with no word of that; it added the voter again, and both their links were counted", status.Voters)
	}
}

// wantALiveLink checks that a voter whose replacement has been settled, one way or the other, can still vote.
func wantALiveLink(o *office, voter uint32, told string) {
	o.Helper()
	o.tend(o.Context(), &Poll{Public: store.Public{ID: o.id, Number: 1}})
	if err := o.vote(o.link(voter)); err != nil {
		again := o.Replace(o.Context(), o.id, voter, "right@example.org")
		if again != nil || o.vote(o.link(voter)) != nil {
			o.Errorf("the console said %q; the voter's link gets %q; and replacing it again gets %q", told, api.ReasonOf(err).Name(), Explain(again))
		}
	}
}

// The liar passes the revocation on, and says that it was refused. The other gateway is down for that while.
func TestOneGatewayLeavesAVoterWithNoLinkForGood(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.open()
	o.stop()
	var down atomic.Bool
	reform := withLiar(o, network, network.GatewayURLs(), func(r *http.Request) (*http.Response, error) {
		response, err := passOn(r)
		if err != nil || path.Base(r.URL.Path) != "Submit" {
			return response, err
		}
		refusal := httptest.NewRecorder()
		connect.NewErrorWriter().Write(refusal, r, rpc.Error(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "so I say")))
		return refusal.Result(), nil
	}, func(r *http.Request) (*http.Response, error) {
		if path.Base(r.URL.Path) == "Submit" {
			down.Store(true)
		}
		if down.Load() {
			return nil, errors.New("it is restarting")
		}
		return passOn(r)
	})
	told := Explain(o.Replace(o.Context(), o.id, 5, "right@example.org"))
	reform()
	wantALiveLink(o, 5, told)
}

// Nobody lies. The reply to a revocation is lost, and the computer next starts with its clock six minutes slow.
func TestAWrongClockLeavesAVoterWithNoLinkForGood(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.open()
	o.stop()
	o.losingReply(func(ctx context.Context) error { return o.Replace(ctx, o.id, 5, "right@example.org") })
	withClockOff(t, o, network, -6*time.Minute)
	status, _ := o.Status(o.id)
	wantALiveLink(o, 5, status.Notice)
}

// After a restore, added voters no longer enlarge the network's roll. So the roll is
// too small, and after the next restore a new voter gets the link of an earlier one.
func TestOrganiserRestoredDeskGivesTwoVotersOneLink(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	written := draft("1h")
	written.Spare = new(uint32(10))
	o.must(o.SaveDraft(o.id, written))
	o.open()
	o.stop()
	add := func(email string) string {
		o.must(o.AddVoter(t.Context(), o.id, roll.Voter{Email: email, Weight: 1}))
		o.must(o.catchUp(t.Context(), o.id)) // as the running console does
		found, err := o.Voters(o.id, "all", email)
		o.must(err)
		return o.link(found[0].ID)
	}
	restore := o.backUp()
	add("x@example.org")
	restore()
	restore = o.backUp()
	y := add("y@example.org")
	o.must(o.Refresh(t.Context(), o.id))
	if p, _ := o.db.Polls.Get(o.id); p.Job.RollSize() != 32 {
		t.Errorf("32 voters have links, and the public roll has %d", p.Job.RollSize())
	}
	restore()
	if z := add("z@example.org"); z == y {
		o.must(o.vote(y))
		t.Errorf("z was given y's very link; once y has voted, z gets: %v", o.vote(z))
	}
}

// The console tells the organiser of a failed poll to "Duplicate the poll, and launch the copy".
func TestOrganiserDuplicateUndoesCorrections(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.must(o.Replace(t.Context(), o.id, 5, "right@example.org")) // the link had gone to the wrong person
	o.must(o.AddVoter(t.Context(), o.id, roll.Voter{Email: "missed@example.org", Weight: 1}))
	var err error
	o.id, err = o.Copy(o.id)
	o.must(err)
	o.must(o.Launch(t.Context(), o.id, funds))
	for email, want := range map[string]int{address(5): 0, "right@example.org": 1, "missed@example.org": 1} {
		if found, _ := o.Voters(o.id, "all", email); len(found) != want {
			t.Errorf("with no warning, the copy has %d voters at %s, not %d", len(found), email, want)
		}
	}
}

// elsewhere returns a desk on another computer, restored from a backup of this one as it is now.
func (o *office) elsewhere() *office {
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	other, config := &office{T: o.T, id: o.id, transport: o.transport}, o.config
	config.Path = filepath.Join(o.TempDir(), "console.sqlite")
	var err error
	other.Desk, err = Open(config)
	o.must(err)
	o.Cleanup(func() { other.Close() })
	_, err = other.Restore(&backup, typing(passphrase))
	o.must(err)
	return other
}

func TestADeskFromAnOldBackupAddsNobodyUntilItIsToldWhoWasAdded(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		restored := o.elsewhere()
		x, y := roll.Voter{Email: "x@example.org", Weight: 1}, roll.Voter{Email: "y@example.org", Weight: 1}
		o.must(o.AddVoter(t.Context(), o.id, x))

		o.refused(restored.AddVoter(t.Context(), o.id, x), "say who they are")
		o.refused(restored.Replace(t.Context(), o.id, 5, x.Email), "say who they are")
		o.must(restored.Recall(t.Context(), o.id, x))
		o.refused(restored.Recall(t.Context(), o.id, y), "knows of every voter")
		o.refused(restored.AddVoter(t.Context(), o.id, x), "a voter already")
		restore := restored.backUp()
		o.must(restored.AddVoter(t.Context(), o.id, y))
		restore() // which keeps the voter who was added since
		o.must(o.vote(o.link(100)))
		o.must(o.vote(restored.link(101)))
		if public, err := o.witnessedRoll(t.Context(), o.id); public.Size != 102 {
			t.Errorf("102 voters have links, and the public roll is %+v, %v", public, err)
		}
	})
}

func TestAnAddedVoterHasNoLinkUntilTheNetworkHasCountedIt(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	o.losingReply(func(ctx context.Context) error { return o.AddVoter(ctx, o.id, roll.Voter{Name: "Late", Weight: 1}) })
	_, err := o.Link(o.id, 30)
	o.refused(err, "no such voter")
	_, err = o.Restore(strings.NewReader(""), typing(passphrase))
	o.refused(err, "waiting for the network")
	o.restart()
	o.await(func(s Status) bool { return s.Voters == 31 })
	o.must(o.vote(o.link(30)))
}

// Two computers run one backup. Each adds a voter, and the second has read the roll before the first has raised it.
func TestTwoConsolesAtOnceGiveTwoVotersOneLink(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		other := o.elsewhere()
		rival := overtakenBy(o, network, func() error { return other.AddVoter(t.Context(), o.id, roll.Voter{Name: "X", Weight: 1}) })
		err := o.AddVoter(t.Context(), o.id, roll.Voter{Name: "Y", Weight: 1})
		o.must(rival())
		o.refused(err, "Another copy")
		if found, _ := o.Voters(o.id, "all", "Y"); len(found) > 0 {
			t.Error("Y was given a link as well as X")
		}
		o.must(o.vote(other.link(100)))
	})
}

// A replica of version 2.0 never says which write raised a roll, and a liar need not.
func TestAVoterIsAddedThoughTheLedgerNamesNoLeaf(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		old := altering("Submit", func(r *api.SubmitResponse) { r.Outcome.Leaf = 0 })
		withLiar(o, network, network.GatewayURLs(), old, old)
		o.must(o.AddVoter(t.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}))
		o.must(o.vote(o.link(100)))
	})
}

func TestAReplacementThatWasOvertakenUnsentTakesTheNextNumber(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		other := o.elsewhere()
		ctx, kill := context.WithCancel(t.Context())
		unsent := func(r *http.Request) (*http.Response, error) {
			if path.Base(r.URL.Path) == "Submit" {
				kill()
				return nil, ctx.Err()
			}
			return passOn(r)
		}
		reform := withLiar(o, network, network.GatewayURLs(), unsent, unsent)
		o.refused(o.Replace(ctx, o.id, 5, address(5)), "not replaced yet")
		reform()
		o.must(other.Replace(t.Context(), o.id, 6, address(6)))
		o.must(o.finishWrites(t.Context(), o.id))
		o.must(o.vote(o.link(5)))
		o.must(o.vote(other.link(6)))
	})
}

// The desk knew the corrected address, and the only link that works.
func TestARestoreKeepsTheLinksThatWereReplacedSince(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	restore := o.backUp()
	o.must(o.Replace(t.Context(), o.id, 5, "right@example.org"))
	restore()
	o.refused(o.AddVoter(t.Context(), o.id, roll.Voter{Email: "right@example.org", Weight: 1}), "a voter already")
	o.must(o.vote(o.link(5)))
}

func TestWithOneGatewayDownTheOrganiserIsToldSo(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		down := func(*http.Request) (*http.Response, error) { return nil, errors.New("it is down") }
		reform := withLiar(o, network, network.GatewayURLs(), down, nil)
		late := roll.Voter{Name: "Late", Weight: 1}
		o.refused(o.AddVoter(t.Context(), o.id, late), "Only one of the network's gateways")
		reform()
		o.must(o.AddVoter(t.Context(), o.id, late))
	})
}

func TestTwoConsolesThatReplaceLinksAtOnceLeaveAVoterWithNone(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		other := o.elsewhere()
		rival := overtakenBy(o, network, func() error { return other.Replace(t.Context(), o.id, 6, address(6)) })
		told := Explain(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(rival())
		wantALiveLink(o, 5, told)
		o.must(o.vote(other.link(6)))
	})
}

// The write that the ledger takes first gets the first spare number, though its desk asks last.
func TestTwoConsolesThatReplaceLinksKeepTheOrderOfTheLog(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		other := o.elsewhere()
		o.losingReply(func(ctx context.Context) error { return o.Replace(ctx, o.id, 5, address(5)) })
		o.must(other.Replace(t.Context(), o.id, 7, address(7)))
		o.must(o.finishWrites(t.Context(), o.id))
		o.must(o.vote(o.link(5)))
		o.must(o.vote(other.link(7)))
	})
}

func TestTwoConsolesThatAddAndReplaceAtOnceEachGiveALinkOfItsOwn(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		other := o.elsewhere()
		rival := overtakenBy(o, network, func() error { return other.Replace(t.Context(), o.id, 6, address(6)) })
		o.must(o.AddVoter(t.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}))
		o.must(rival())
		o.must(o.vote(o.link(101)))
		o.must(o.vote(other.link(6)))
	})
}

// The other copy replaces the voter's link just after this one has been told that it is not revoked.
func TestTwoConsolesThatReplaceOneVotersLinkGiveOneVote(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		other := o.elsewhere()
		rival := once(func() error { return other.Replace(t.Context(), o.id, 5, address(5)) })
		var looked atomic.Bool
		held := func(r *http.Request) (*http.Response, error) {
			if path.Base(r.URL.Path) == "GetFates" {
				looked.Store(true)
			} else if looked.Load() {
				rival()
			}
			return passOn(r)
		}
		withLiar(o, network, network.GatewayURLs(), held, held)
		o.Replace(t.Context(), o.id, 5, address(5)) // it may as well refuse
		o.must(rival())
		o.must(o.vote(other.link(5)))
		if o.link(5) != other.link(5) && o.vote(o.link(5)) == nil {
			t.Error("the voter has a link from each copy, and both were counted")
		}
	})
}

func TestThreeConsolesAtOnceEachGiveLinksOfTheirOwn(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	written := draft("1h")
	written.Spare = new(uint32(10))
	o.must(o.SaveDraft(o.id, written))
	o.open()
	o.stop()
	desks := []*office{o.elsewhere(), o.elsewhere(), o.elsewhere()}
	var working sync.WaitGroup
	for i, desk := range desks {
		working.Go(func() { // an error leaves the work for later, or the old link as it was
			desk.Replace(t.Context(), o.id, uint32(i), address(i))
			desk.AddVoter(t.Context(), o.id, roll.Voter{Name: "Late", Weight: 1})
			desk.Replace(t.Context(), o.id, uint32(3+i), address(3+i))
		})
	}
	working.Wait()
	for i, desk := range desks {
		o.must(desk.finishWrites(t.Context(), o.id))
		o.must(o.vote(desk.link(uint32(i))))
		o.must(o.vote(desk.link(uint32(3 + i))))
		late, err := desk.Voters(o.id, "all", "Late")
		o.must(err)
		for _, voter := range late {
			o.must(o.vote(desk.link(voter.ID)))
		}
	}
}

func TestTheLoserOfARaceForTheLastSpareNumberHasNoLink(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		o.leaveOneSpare()
		other := o.elsewhere()
		rival := overtakenBy(o, network, func() error { return other.Replace(t.Context(), o.id, 6, address(6)) })
		told := Explain(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(rival())
		wantALiveLink(o, 5, told)
	})
}

// Turnout is published as a part of the roll, so that must not grow by a voter who was never added.
func TestAnAdditionThatLosesTheLastSpareNumberLeavesTheRollAsItWas(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		o.leaveOneSpare()
		other := o.elsewhere()
		before, err := other.witnessedRoll(t.Context(), o.id)
		o.must(err)
		rival := overtakenBy(o, network, func() error { return other.Replace(t.Context(), o.id, 6, address(6)) })
		o.refused(o.AddVoter(t.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}), "Another copy")
		o.must(rival())
		if after, err := other.witnessedRoll(t.Context(), o.id); err != nil || after.Size != before.Size {
			t.Errorf("the roll had %d, and now has %d (%v)", before.Size, after.Size, err)
		}
	})
}

// The page offers to add a voter only if none is unlisted, and it is always the same gateway that shows a poll.
func TestOneGatewaysRollDoesNotKeepThePageFromAdding(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		o.refused(o.Recall(t.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}), "knows of every voter")
		withLiar(o, network, network.GatewayURLs()[:1], altering("GetJob", func(r *api.GetJobResponse) { r.Job.Roll = &api.Roll{Size: 102} }), nil)
		o.must(o.Refresh(t.Context(), o.id))
		if status, err := o.Status(o.id); err != nil || status.Unlisted > 0 {
			t.Errorf("the page asks who %d voters are, whom two gateways have denied (%v)", status.Unlisted, err)
		}
	})
}

func TestALatecomersRareWeightNeedsConsent(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.must(o.Import(o.id, "roll.csv", []byte("email\na@example.org\nb@example.org\nc@example.org\nd@example.org\ne@example.org\n")))
	o.must(o.db.Set(o.id, func(p *Poll) {
		spare := uint32(5)
		p.Plan.VotesMayShow, p.Plan.Spare = false, &spare
	}))
	o.open()
	late := roll.Voter{Email: "late@example.org", Weight: 2}
	o.refused(o.AddVoter(t.Context(), o.id, late), "may show")
	o.must(o.AddVoterWith(t.Context(), o.id, late, rollchange.Consent{VotesMayShow: true}))
}
