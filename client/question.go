package client

import (
	"cmp"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A Detail is what voters can read about one option. The description may have 4,096 bytes.
type Detail struct{ Description, Link string }

// A Category limits a voter's picks among some options. No option is in two.
type Category struct {
	Name string
	// Options are indexes, in rising order.
	Options []uint32
	// A Max or a MaxCost of zero is no limit.
	Min, Max uint32
	MaxCost  uint64
}

// A Majority is the least part of the votes for and against that carries a Motion. The zero Majority is over half.
type Majority struct{ Numerator, Denominator uint32 }

// A Base is whom a Motion's [Majority] is a part of. But for the first, their weight is signed into the request, and whoever does not vote for it counts as against.
type Base int

const (
	OfVoting Base = iota
	OfPresent
	OfRoll
)

func (p Poll) weighBases(spec *api.JobSpec) error {
	isUsed, err := organising.WeighBases(spec.Questions, crowdsOf(p.Voters, spec).Size().Weight, p.Present, count.Decimals(spec.WeightDecimals))
	if err == nil && p.Present > 0 && !isUsed {
		return errors.New("it says who is Present, but no motion has a majority OfPresent")
	}
	return err
}

// options has a Motion's in the order in which they count.
func (q Question) options() ([]string, error) {
	worded := [3]string{q.For, q.Against, q.Abstain}
	if q.Kind == Motion {
		return count.MotionOptions(q.Options, worded)
	}
	if worded != [3]string{} {
		return nil, errors.New("has For, Against or Abstain, which only a Motion can")
	}
	return q.Options, nil
}

func (q Question) message() *api.Question {
	if (q.Kind == Pick || q.Kind == Motion) && q.Min == 0 && q.Max == 0 {
		q.Min, q.Max = 1, 1
	}
	q.Options, _ = q.options() // Network.check gives the error
	if q.Kind == STV && q.Max == 0 {
		q.Min, q.Max = cmp.Or(q.Min, 1), uint32(question.MostPlaces(len(q.Options)))
	}
	m := &api.Question{
		Text: q.Text, Description: q.Description, Kind: api.Question_Kind(q.Kind), Options: q.Options, Min: q.Min, Max: q.Max,
		Labels: q.Labels, Optional: q.Optional || len(q.OnlyIf) > 0, Variance: q.Variance, Ties: q.Ties,
		Costs: q.Costs, MaxCost: q.MaxCost, Points: q.Points, Seats: q.Seats, Funds: q.Funds,
	}
	for _, c := range q.Categories {
		m.Categories = append(m.Categories, &api.Question_Category{Name: c.Name, Options: c.Options, Min: c.Min, Max: c.Max, MaxCost: c.MaxCost})
	}
	if q.Majority != (Majority{}) {
		m.Majority = &api.Question_Majority{Numerator: q.Majority.Numerator, Denominator: q.Majority.Denominator}
	}
	if q.MajorityOf != OfVoting {
		m.Base = &api.Question_Base{Of: api.Question_Base_Of(q.MajorityOf)}
	}
	if q.Meek {
		m.Rule = api.Question_RULE_MEEK
	}
	return m
}
