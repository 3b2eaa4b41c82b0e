package organiser

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func (o *office) add(email string) error {
	return o.AddVoter(o.Context(), o.id, roll.Voter{Email: email, Weight: 1})
}

func openWithSpares(o *office) {
	written := draft("1h")
	written.Spare = new(uint32(10))
	o.must(o.SaveDraft(o.id, written))
	o.open()
	o.stop()
}

func TestADeskThatMissedReplacementsAddsNobodyUntilItIsToldWhereTheLinksWent(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		restored := o.elsewhere()
		old, err := o.db.Voters.Get(o.id, 5)
		o.must(err)
		o.must(o.Replace(t.Context(), o.id, 5, "second@example.org"))
		o.must(o.Replace(t.Context(), o.id, 5, "third@example.org"))

		const asks = "where the new links went"
		o.refused(restored.add("third@example.org"), asks)
		o.refused(restored.Replace(t.Context(), o.id, 6, "third@example.org"), asks)
		_, err = restored.Link(o.id, 5)
		o.refused(err, "has been revoked")
		if status, _ := restored.Status(o.id); !slices.Equal(status.Untold, []rollchange.Untold{{Number: old.Serial, Holder: address(5)}, {Number: 100}}) {
			t.Errorf("the page asks about %v", status.Untold)
		}
		o.refused(restored.RecallReplacement(o.id, 101, ""), "knows of that link")
		o.must(restored.RecallReplacement(o.id, old.Serial, "second@example.org"))
		o.refused(restored.add("third@example.org"), asks)
		o.must(restored.RecallReplacement(o.id, 100, "third@example.org"))
		o.refused(restored.add("second@example.org"), "a voter already")
		o.refused(restored.add("third@example.org"), "a voter already")
		o.must(restored.add("late@example.org"))
		o.must(o.vote(restored.link(102)))
		o.must(o.vote(o.link(5)))
	})
}

func TestADeskAsksNothingAboutItsOwnReplacements(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		restore := o.backUp()
		o.must(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(o.add("x@example.org"))
		restore()
		o.must(o.add("y@example.org"))

		o.must(o.Replace(t.Context(), o.id, 6, address(6)))
		o.must(o.Replace(t.Context(), o.id, 102, "x@example.org"))
		o.must(o.db.Set(o.id, func(p *Poll) { p.Replaced = p.Replaced[:len(p.Replaced)-2] })) // as version 2.0 leaves it
		o.must(o.add("z@example.org"))
		o.must(o.db.Set(o.id, func(p *Poll) { p.Replaced = nil })) // and now nobody's id is the number between voter 5's first and last
		o.must(o.add("last@example.org"))
	})
}

func TestOneGatewayCannotHideAReplacementFromARestoredDesk(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		desks := []*office{o.elsewhere(), o.elsewhere()}
		o.must(o.Replace(t.Context(), o.id, 5, "right@example.org"))
		hides := altering("GetFates", func(r *api.GetFatesResponse) { r.Proof = nil })
		for i, wires := range [][2]wire{{hides, slow}, {slow, hides}} {
			withLiar(desks[i], network, network.GatewayURLs(), wires[0], wires[1])
			o.refused(desks[i].add("right@example.org"), "where the new links went")
		}
	})
}

// The desk's record is as a reset with loss leaves it.
func TestADeskForgetsARevocationThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		v, err := o.db.Voters.Get(o.id, 5)
		o.must(err)
		o.must(o.db.Set(o.id, func(p *Poll) { p.Revocations = []uint32{v.Serial} }))
		o.must(o.add("late@example.org"))
		o.must(o.vote(o.link(5)))
	})
}

func TestADeskSeesARevocationThatHasTakenALostOnesPlace(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		o.must(o.elsewhere().Replace(t.Context(), o.id, 6, "right@example.org"))
		v, err := o.db.Voters.Get(o.id, 5)
		o.must(err)
		o.must(o.db.Set(o.id, func(p *Poll) { p.Revocations, p.Told = []uint32{v.Serial}, []uint32{v.Serial} }))
		o.refused(o.add("right@example.org"), "where the new links went")
	})
}

func TestAnUpgradedDeskAsksAboutItsOwnReplacementAfterAnAddition(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		o.must(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(o.db.Set(o.id, func(p *Poll) { p.Replaced = nil })) // as version 2.0 leaves it
		o.must(o.add("late@example.org"))
		if status, _ := o.Status(o.id); len(status.Untold) > 0 {
			t.Errorf("the page asks about %v", status.Untold)
		}
	})
}

func (o *office) beginReplacing(voter uint32, email string) {
	v, err := o.db.Voters.Get(o.id, voter)
	o.must(err)
	o.must(o.beginChange(o.Context(), o.id, rollchange.Request{Renew: &rollchange.Renewal{Who: rollchange.ByNumber(v.Serial), Email: email, DropsEmail: email == ""}}, nil))
}

// wantHeld requires that the issuing under way gives no link yet.
func (o *office) wantHeld() {
	o.Helper()
	if refusal, err := o.settleChange(o.Context(), o.id, context.WithCancel); refusal != nil || !errors.Is(err, ErrHeld) {
		o.Fatalf("the refusal is %v, and the error is %v", refusal, err)
	}
	o.wantLinks("right@example.org", 0)
}

// wantLinks requires that so many of the desk's links for an address can vote.
func (o *office) wantLinks(email string, want int) {
	o.Helper()
	voters, err := o.Voters(o.id, "all", email)
	o.must(err)
	live := slices.DeleteFunc(voters, func(v Voter) bool {
		_, err := o.Link(o.id, v.ID)
		return err != nil || o.vote(o.link(v.ID)) != nil
	})
	if len(live) != want {
		o.Errorf("%s has %d links here, want %d", email, len(live), want)
	}
}

// The other copy adds an address after this one has checked its own, and before it has moved a voter to that.
func TestAReplacementWaitsToBeToldWhomAnotherCopyAddedMeanwhile(t *testing.T) {
	t.Parallel()
	for theirs, links := range map[string]int{"right@example.org": 0, "unrelated@example.org": 1} {
		onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
			other := o.elsewhere()
			o.beginReplacing(5, "right@example.org")
			o.must(other.add(theirs))
			o.wantHeld()
			o.must(o.Recall(t.Context(), o.id, roll.Voter{Email: theirs, Weight: 1}))
			o.must(o.finishWrites(t.Context(), o.id))
			o.wantLinks("right@example.org", links)
			other.wantLinks(theirs, 1)
		})
	}
}

func TestAnAdditionWaitsToBeToldWhomAnotherCopyMovedMeanwhile(t *testing.T) {
	t.Parallel()
	for theirs, links := range map[string]int{"right@example.org": 0, "unrelated@example.org": 1} {
		onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
			other := o.elsewhere()
			o.must(o.beginChange(t.Context(), o.id, rollchange.Request{Join: roll.Roll{{Email: "right@example.org", Weight: 1}}}, nil))
			o.must(other.Replace(t.Context(), o.id, 5, theirs))
			o.wantHeld()
			o.must(o.RecallReplacement(o.id, 5, theirs))
			o.must(o.finishWrites(t.Context(), o.id))
			o.wantLinks("right@example.org", links)
			other.wantLinks(theirs, 1)
		})
	}
}
