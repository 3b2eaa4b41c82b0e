package reset

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A Verdict is what a plan is proved to do.
type Verdict struct {
	// Present is the network in the latest era that the plan knows, and Next in the one that it goes on in.
	Present *genesis.Genesis `json:"-"`
	Next    *genesis.Genesis `json:"-"`

	// On are the present replicas that vouch, by their numbers from 1. Off are those whose floors are not on
	// the copy, refusals included. Unknown are those that take no part, were restored, or are in another era.
	On      []int `json:"on"`
	Off     []int `json:"off"`
	Unknown []int `json:"unknown"`
	// Absent are the replicas that cannot apply the plan, and must be barred. Their numbers are those in Next.
	Absent []int `json:"absent"`
	// Early are those whose reports were made while another replica still ran, so that they may have signed more since. If that
	// one is off the copy, they are Unknown too. Outdated are those whose reports are of an earlier era, for want of the latest genesis file.
	Early    []int `json:"early,omitempty"`
	Outdated []int `json:"outdated,omitempty"`
	// Liars is how many of On may be lying with nothing confirmed being lost. If it is
	// negative, something may be lost even if none is.
	Liars int `json:"liars"`
	// FurthestOff is the size of the largest floor that is not on the copy.
	FurthestOff int64 `json:"furthest_off"`
	// Loss says why the network can go on only in a new era. It is empty if it need not.
	Loss string `json:"loss,omitempty"`
}

// Judge checks a plan, but for its keepers' signatures. It takes nothing from the source on trust.
func (p Plan) Judge(g *genesis.Genesis) (Verdict, error) {
	v, err := p.Weigh(g)
	if err != nil {
		return v, err
	}
	if p.Charter != nil {
		if v.Next, err = p.under(v.Present); err != nil {
			return v, err
		}
		if v.Loss == "" {
			v.Loss = "its source asks for a new era"
		}
		v.Absent = nil
		for seat, replica := range v.Next.Replicas {
			if _, reported := p.ReportOf(replica.Key); !reported && v.Present.Roster().Seat(replica.Key) >= 0 {
				v.Absent = append(v.Absent, seat+1)
			}
		}
	}
	switch taking := len(v.Next.Replicas) - len(v.Absent); {
	case !signedIn(v.Next.Roster(), p.Source, p.message(g), p.Signature):
		return v, errors.New("the plan is not signed by a replica of this network")
	case taking < v.Next.Signers || slices.Contains(v.Absent, v.Next.Roster().Seat(p.Source)+1):
		return v, fmt.Errorf("a reset takes the floors of %d replicas, the source among them, and there are %d", v.Next.Signers, taking)
	case v.Loss != "" && p.Charter == nil:
		return v, fmt.Errorf("the plan has no charter, though %s", v.Loss)
	}
	return v, nil
}

// Weigh is the verdict on a plan's copy and reports alone, which says whether it needs a charter.
func (p Plan) Weigh(g *genesis.Genesis) (Verdict, error) {
	chain, err := eras.Follow(g, p.Records)
	if err != nil {
		return Verdict{}, err
	}
	g = chain.Present().Network
	if err := p.checkReports(g); err != nil {
		return Verdict{}, err
	}
	v, signers := Verdict{Present: g, Next: g}, 0
	for seat, replica := range g.Replicas {
		report, _ := p.ReportOf(replica.Key)
		early, beforeOff := p.ranAfter(report)
		if early {
			v.Early = append(v.Early, seat+1)
		}
		switch {
		case !report.isOf(g):
			if slices.ContainsFunc(chain.All(), func(e *era.Era) bool { return report.isOf(e.Network) }) {
				v.Outdated = append(v.Outdated, seat+1)
			}
			v.Unknown, v.Absent = append(v.Unknown, seat+1), append(v.Absent, seat+1)
		case !p.Covers(report.Floor) || p.mayOverturn(report):
			v.Off, v.FurthestOff = append(v.Off, seat+1), max(v.FurthestOff, report.Floor.Size)
		case report.Restored || beforeOff:
			v.Unknown, signers = append(v.Unknown, seat+1), signers+1
		default:
			v.On, signers = append(v.On, seat+1), signers+1
		}
	}
	v.Liars = g.Signers - 1 - len(v.Off) - len(v.Unknown)
	switch {
	case !slices.Contains(v.On, g.Roster().Seat(p.Source)+1):
		v.Loss = "the source's own floor is off its copy, or unknown"
	case 2*len(v.On) < len(g.Replicas): // the gate would not open
		v.Loss = "over half of the floors are off the copy, or unknown"
	case signers < g.Signers:
		v.Loss = fmt.Sprintf("only %d replicas could sign the copy without leaving their floors", signers)
	}
	return v, nil
}

// ranAfter reports whether any replica ran after a report was made, and whether one did whose floor is
// off the copy. The report cannot show that its replica did not sign that floor too. The source's is checked as it plans.
func (p Plan) ranAfter(r Report) (some, off bool) {
	for _, other := range p.Reports {
		if r.Key != nil && !bytes.Equal(r.Key, p.Source) && other.Ran.After(r.Made) {
			some, off = true, off || !p.Covers(other.Floor)
		}
	}
	return some, off
}

func (r Report) isOf(g *genesis.Genesis) bool {
	id := g.EraID()
	return bytes.Equal(r.Era, id[:])
}

func (p Plan) checkReports(g *genesis.Genesis) error {
	seen := map[string]bool{}
	for _, report := range p.Reports {
		if !signedIn(g.Roster(), report.Key, report.message(g), report.Signature) {
			return fmt.Errorf("the floor said to be replica %d's is not signed by one of the present replicas, with this version", report.Replica)
		}
		if seen[string(report.Key)] {
			return fmt.Errorf("there are two floors of replica %d", report.Replica)
		}
		seen[string(report.Key)] = true
	}
	return nil
}
