package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// bases are what a motion's majority can be of, by their numbers in the API.
var bases = []string{"voting", "present", "roll"}

// ErrNobodyPresent is for a majority of those present, when nothing says what they weigh.
var ErrNobodyPresent = organising.ErrNobodyPresent

// addBase leaves the weight to [Poll.weighBases].
func (p Question) addBase(q *api.Question) error {
	of := slices.Index(bases, strings.ToLower(p.MajorityOf))
	switch {
	case p.MajorityOf == "":
	case of < 0:
		return fmt.Errorf("has a majority of %q, which is none of %s", p.MajorityOf, strings.Join(bases, ", "))
	case q.Kind != api.Question_KIND_MOTION:
		return errors.New("says what its majority is of, which only a motion can")
	case of > 0:
		q.Base = &api.Question_Base{Of: api.Question_Base_Of(of)}
	}
	return nil
}

// baseName is empty for a majority of those voting.
func baseName(q *api.Question) string {
	if of := int(q.GetBase().GetOf()); of > 0 && of < len(bases) {
		return bases[of]
	}
	return ""
}

// weighBases signs into the request what each majority is measured against.
func (p *Poll) weighBases(questions []*api.Question, whole uint64, decimals count.Decimals) error {
	present := p.checkedIn
	if p.Present != "" {
		var err error
		if present, err = roll.ParseWeight(p.Present, decimals); err != nil {
			return fmt.Errorf("those present are given as %q, which is not plainly a number with no more decimals than the weights", p.Present)
		}
	}
	isUsed, err := organising.WeighBases(questions, whole, present, decimals)
	if err == nil && p.Present != "" && !isUsed {
		return errors.New("it says who is present, but no motion has a majority-of: present")
	}
	return err
}

// baseTerm is "To carry" for a motion that has a base.
func baseTerm(q *api.Question, majority string, decimals count.Decimals) string {
	needed, whom := "Over half", "on the roll"
	if q.GetMajority() != nil && 2*uint64(q.Majority.Numerator) != uint64(q.Majority.Denominator) {
		needed = "At least " + majority
	}
	if q.Base.Of == api.Question_Base_OF_PRESENT {
		whom = "present or represented"
	}
	return fmt.Sprintf("%s of the %s %s. To abstain, or not to vote, counts as against", needed, count.Format(q.Base.Weight, decimals), whom)
}
