package organiser

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

func TestDeskInTheThirdEdition(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4)})
	for name, test := range map[string]func(*office){
		"a lost reply makes one poll":                   lostLaunch,
		"a restored draft finds its poll":               restoredDraft,
		"a lost reply to a replacement is finished":     lostRevocation,
		"what fell due while shut is done":              dueWhileShut,
		"links never run out":                           manyReplacements,
		"a copy with the same list takes up new links":  sameList,
		"a copy with another list is refused":           otherList,
		"of two desks at once only one gets through":    twoDesksAtOnce,
		"each new link is invited, after a restore too": newLinksInvited,
		"a number that a program withdrew gets no link": withdrawnElsewhere,
		"rows that were left out are read again":        rowsLeftOut,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newOffice(t, network))
		})
	}
}

func (o *office) voteGets(link string, reason api.Reason) {
	o.Helper()
	if err := o.vote(link); api.ReasonOf(err) != reason {
		o.Errorf("a vote gets %v, want %s", err, reason.Name())
	}
}

// The poll's charge pays for only six changes.
func manyReplacements(o *office) {
	o.must(o.Import(o.id, "two.txt", []byte(address(0)+"\n"+address(1)+"\n")))
	o.open()
	var last string
	for range 8 {
		last = o.link(1)
		o.must(o.Replace(o.Context(), o.id, 1, address(1)))
	}
	o.voteGets(last, api.Reason_REASON_REVOKED)
	o.must(o.vote(o.link(1)))
	o.await(func(s Status) bool { return s.Spare == 1 && s.Revoked == 8 })
	o.must(o.add("late@example.org"))
	o.must(o.vote(o.link(2)))
	o.refused(o.add("later@example.org"), "spare links")
	o.must(o.Replace(o.Context(), o.id, 0, "moved@example.org"))
}

func sameList(o *office) {
	openWithSpares(o)
	restored := o.elsewhere()
	o.must(o.Replace(o.Context(), o.id, 5, address(5)))
	o.must(restored.Refresh(o.Context(), o.id))
	if restored.link(5) != o.link(5) {
		o.Error("the copy has not taken up the new link")
	}
	o.must(restored.Replace(o.Context(), o.id, 5, address(5)))
	o.must(restored.add("late@example.org"))
	o.voteGets(o.link(5), api.Reason_REASON_REVOKED)
	o.must(o.vote(restored.link(5)))
}

func otherList(o *office) {
	const asks = "where the new links went"
	openWithSpares(o)
	told, misled := o.elsewhere(), o.elsewhere()
	o.must(o.Replace(o.Context(), o.id, 5, "right@example.org"))
	moved, err := o.db.Voters.Get(o.id, 5)
	o.must(err)

	o.refused(told.add("right@example.org"), asks)
	o.refused(told.Replace(o.Context(), o.id, 5, address(5)), asks)
	o.refused(told.Replace(o.Context(), o.id, 6, "right@example.org"), asks)
	o.must(told.Replace(o.Context(), o.id, 6, address(6)))
	if status, _ := told.Status(o.id); !slices.Equal(status.Untold, []rollchange.Untold{{Number: moved.Serial, Holder: address(5)}}) {
		o.Errorf("the page asks about %v", status.Untold)
	}
	o.must(told.RecallReplacement(o.id, moved.Serial, "right@example.org"))
	if told.link(5) != o.link(5) {
		o.Error("the right answer does not bring the link back")
	}
	o.refused(told.add("right@example.org"), "a voter already")

	// A wrong answer must never send the new link to the old address.
	o.must(misled.Refresh(o.Context(), o.id))
	for _, untold := range misled.await(isOpen).Untold {
		o.must(misled.RecallReplacement(o.id, untold.Number, ""))
	}
	o.must(misled.add("late@example.org"))
	o.must(misled.Refresh(o.Context(), o.id))
	_, err = misled.Link(o.id, 5)
	o.refused(err, "has been revoked")
	o.refused(told.add("late@example.org"), "say who they are")
}

func twoDesksAtOnce(o *office) {
	openWithSpares(o)
	overtaken := func(slow *office, voter int, to string, meanwhile func() error) {
		slow.beginReplacing(uint32(voter), to)
		o.must(meanwhile())
		refusal, err := slow.settleChange(o.Context(), o.id, context.WithCancel)
		o.must(err)
		o.refused(refusal, "nothing was changed")
	}
	other := o.elsewhere()
	overtaken(o, 3, address(3), func() error { return other.Replace(o.Context(), o.id, 4, address(4)) })
	o.must(o.Replace(o.Context(), o.id, 3, address(3)))
	overtaken(o, 5, "right@example.org", func() error { return other.add("right@example.org") })
	o.refused(o.Replace(o.Context(), o.id, 5, "right@example.org"), "say who they are")
	for _, link := range []string{o.link(3), o.link(4), o.link(5), other.link(30)} { // nobody is left with none
		o.must(o.vote(link))
	}
}

func newLinksInvited(o *office) {
	o.open()
	o.mailbox(func(mailbox.Message) error { return nil })
	o.must(o.Outbox.Invite(o.id))
	allSent := func(s Status) bool { return s.Messages["sent"] == 30 }
	o.await(allSent)
	o.must(o.Outbox.Pause(o.id, true))
	restore := o.backUp()
	o.must(o.Replace(o.Context(), o.id, 5, "right@example.org"))
	link := o.link(5)
	check := func() {
		if s := o.await(isOpen); s.Messages["waiting"] != 1 || s.Messages["sent"] != 29 || o.link(5) != link {
			o.Errorf("the messages are %v, or the link has changed", s.Messages)
		}
	}
	check()
	restore()
	check()
}

func withdrawnElsewhere(o *office) {
	openWithSpares(o)
	o.must(o.Replace(o.Context(), o.id, 4, address(4))) // so the ledger has this very list
	p, err := o.db.Polls.Get(o.id)
	o.must(err)
	v, err := o.db.Voters.Get(o.id, 5)
	o.must(err)
	o.must(organising.New(o.config.Client).Revoke(o.Context(), o.registrar(p), p.Number, v.Serial))
	o.refused(o.Replace(o.Context(), o.id, 5, address(5)), "for good")
	_, err = o.Link(o.id, 5)
	o.refused(err, "has been revoked")
}

func rowsLeftOut(o *office) {
	openWithSpares(o)
	o.must(o.vote(o.link(7)))
	o.must(o.db.Set(o.id, func(p *Poll) { p.NextLeaf = 1 << 40 }))
	o.run()
	o.await(func(Status) bool {
		voted, err := o.Voters(o.id, "voted", "")
		return err == nil && len(voted) == 1 && strings.HasPrefix(voted[0].Email, "v7@")
	})
}
