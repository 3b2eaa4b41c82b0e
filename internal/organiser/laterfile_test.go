package organiser

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

const holdings = "no,name,email,weight\n6,Fay Or,,\"1,200\"\n6,Fay Or,fay@example.org,300\n9,Ivy Ro,ivy@example.org,75\n"

// makeRollOfHoldings can read its file as version 4.0 did.
func (o *office) makeRollOfHoldings(asShown bool) {
	o.draftRoll()
	o.must(o.Import(o.id, "holdings.csv", []byte(holdings)))
	o.must(o.db.Set(o.id, func(p *Poll) {
		p.Reading.Layout = roll.Layout{Header: true, Member: 1, Name: 2, Email: 3, Weight: 4}
		p.Reading.AddUpWeights, p.Reading.DecimalMark, p.Reading.AsShown, p.Plan.VotesMayShow = true, roll.Point, asShown, true
	}))
	o.open()
}

func TestALaterFileOfHoldingsEndsNoLink(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		for asShown, address := range map[bool]string{true: "fay@example.org", false: ""} {
			o := officeIn(t, n)
			o.makeRollOfHoldings(asShown)
			voters, err := o.Voters(o.id, "all", "Fay")
			if o.must(err); voters[0].Email != address || voters[0].Weight != 1500 {
				t.Errorf("the holder is %+v", voters[0])
			}
			update, err := o.PlanUpdate(t.Context(), o.id, []byte(holdings+"7,Jon Su,,1\n7,Jon Su,jon@example.org,\"2,000\"\n"), rollchange.Consent{})
			if o.must(err); update.Tally != (rollchange.Tally{Joined: 1}) {
				t.Errorf("a file with one more holder gives %+v", update)
			}
			_, err = o.PlanUpdate(t.Context(), o.id, []byte(holdings+"7,Jon Su,,1\n7,Kim Ta,,2\n"), rollchange.Consent{})
			o.refused(err, "would get no link")
			_, err = o.PlanUpdate(t.Context(), o.id, []byte("no,name,email,weight\n6,Fay Or,,1.500\n9,Ivy Ro,ivy@example.org,75\n"), rollchange.Consent{})
			o.refused(err, "thousands or decimals")
		}
	})
}

func TestAnElectionWithAMisspeltRegionIsNotLaunched(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		front := o.draftElection()
		reading := Reading{File: "members.csv", Layout: roll.Layout{Header: true, Email: 1, Group: 2}, Mended: map[int]map[int]string{2: {2: "Nroth"}}}
		o.must(o.SetReading(front, reading))
		o.refused(o.Launch(t.Context(), o.id, funds), `may be a slip for "North"`)
		written := twoRegions()
		written.Contests, written.LeavesOut = []plan.Entry{seat("North")}, true
		o.must(o.SaveDraft(o.id, written))
		_, err := o.Review(t.Context(), o.id)
		o.must(err)
	})
}
