package organiser

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestMembersKeepTheirDecimalsInAPollThatCountsEachOnce(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.must(o.Import(o.id, "list.csv", []byte("email,weight\nann@example.org,1.25\nbo@example.org,2.5\ncy@example.org,1\n")))
		o.draftRoll()
		o.must(o.SaveDraft(o.id, plan.Poll{Title: "Club", Committee: 3, VotesMayShow: true}))
		o.must(o.SetReading(o.id, Reading{Layout: roll.Layout{Header: true, Email: 1, Weight: 2}, Decisions: roll.Decisions{WeightChosen: true, NoTotals: true}}))
		o.open()
		var err error
		o.id, err = o.NewMotion(o.id, Motion{Text: "Adopt", MinBallots: 1, Unweighted: true})
		o.must(err)
		o.must(o.launching(o.Context()))
		if units, err := o.Units(o.id, "4"); o.await(isOpen).Decimals != 2 || units != 400 {
			t.Errorf("a weight of 4 is %d hundredths: %v", units, err)
		}
		voters, err := o.Voters(o.id, "all", "")
		o.must(err)
		var list bytes.Buffer
		if o.must(o.WriteVoters(&list, o.id, voters)); !strings.Contains(list.String(), ",1.25,") {
			t.Errorf("the list is:\n%s", &list)
		}
	})
}
