package organiser

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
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
		old, err := getVoter(o.db, o.id, 5)
		o.must(err)
		o.must(o.Replace(t.Context(), o.id, 5, "second@example.org"))
		o.must(o.Replace(t.Context(), o.id, 5, "third@example.org"))

		const asks = "where the new links went"
		o.refused(restored.add("third@example.org"), asks)
		o.refused(restored.Replace(t.Context(), o.id, 6, "third@example.org"), asks)
		_, err = restored.Link(o.id, 5)
		o.refused(err, "has been revoked")
		if status, _ := restored.Status(o.id); !slices.Equal(status.Untold, []Untold{{old.Serial, address(5)}, {100, ""}}) {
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
		o.must(o.set(o.id, func(p *Poll) { p.Replaced = p.Replaced[:len(p.Replaced)-2] })) // as version 2.0 leaves it
		o.must(o.add("z@example.org"))
		o.must(o.set(o.id, func(p *Poll) { p.Replaced = nil })) // and now nobody's id is the number between voter 5's first and last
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
		v, err := getVoter(o.db, o.id, 5)
		o.must(err)
		o.must(o.set(o.id, func(p *Poll) { p.Revocations = []uint32{v.Serial} }))
		o.must(o.add("late@example.org"))
		o.must(o.vote(o.link(5)))
	})
}

func TestADeskSeesARevocationThatHasTakenALostOnesPlace(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		o.must(o.elsewhere().Replace(t.Context(), o.id, 6, "right@example.org"))
		v, err := getVoter(o.db, o.id, 5)
		o.must(err)
		o.must(o.set(o.id, func(p *Poll) { p.Revocations, p.Told = []uint32{v.Serial}, []uint32{v.Serial} }))
		o.refused(o.add("right@example.org"), "where the new links went")
	})
}

func TestBugAnUpgradedDeskAsksAboutItsOwnReplacementAfterAnAddition(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t) {
		return
	}
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		o.must(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(o.Replace(t.Context(), o.id, 5, address(5)))
		o.must(o.set(o.id, func(p *Poll) { p.Replaced = nil })) // as version 2.0 leaves it
		o.must(o.add("late@example.org"))
		if status, _ := o.Status(o.id); len(status.Untold) > 0 {
			t.Errorf("the page asks about %v", status.Untold)
		}
	})
}

func TestBugTwoDesksAtOnceGiveOneAddressTwoLinks(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t) {
		return
	}
	onCarriedPoll(t, func(t *testing.T, o *office, _ *devnet.Network) {
		other := o.elsewhere()
		o.must(o.beginIssuing(t.Context(), o.id, func(c census) (*Issuing, error) {
			return c.planReplacement(c.voters[5].Serial, "right@example.org", nil)
		}))
		o.must(other.add("right@example.org"))
		refusal, err := o.settleIssuing(t.Context(), o.id)
		o.must(err)
		if refusal == nil && o.vote(o.link(5)) == nil && o.vote(other.link(100)) == nil {
			t.Error("two links for one address have voted")
		}
	})
}
