package plan

import (
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A Term is one thing that a request was understood to ask for.
type Term struct {
	Name string `json:"name"`
	Text string `json:"text"`
}

// Terms puts into words all that decides who wins, for the organiser to read before paying. It goes by the request itself, and
// not by what was written. It leaves out the times, which are shown in the reader's zone.
func Terms(spec *api.JobSpec, details *api.Details, voters organising.Size) []Term {
	decimals := count.Decimals(spec.GetWeightDecimals())
	terms := []Term{{"Title", spec.GetTitle()}}
	for i, q := range Written(spec, details) {
		terms = append(append(terms, Term{fmt.Sprint("Question ", i+1), q.Text}), q.terms()...)
		if asked := spec.Questions[i]; asked.GetBase() != nil {
			terms[len(terms)-1].Text = baseTerm(asked, q.Majority, decimals)
		}
	}
	if spec.GetUnweighted() {
		voters.Weight = uint64(voters.Voters) * decimals.One()
	}
	whole, quorum, ties, lock := count.Format(voters.Weight, decimals), "None", "Reported as ties", "No"
	if spec.GetQuorum() > 0 {
		quorum = count.Format(spec.Quorum, decimals) + " of " + whole
	}
	if spec.GetTiesByLot() {
		ties = "Broken by lot"
	}
	if spec.Locked() {
		lock = "Until you release the result"
	}
	if spec.GetPaper() {
		terms = append(terms, Term{"Paper", "Added after the close. It counts for the quorum, but not for the fewest votes that a result needs"})
	}
	return append(terms, Term{"Total weight", whole}, Term{"Quorum", quorum}, Term{"Ties", ties}, Term{"Locked", lock})
}

func (p Question) terms() (terms []Term) {
	add := func(applies bool, name string, text ...any) {
		if applies {
			terms = append(terms, Term{name, fmt.Sprint(text...)})
		}
	}
	for _, skip := range p.OnlyIf {
		add(true, "Asked only if", skip)
	}
	var options []string
	for i, option := range p.Options {
		if options = append(options, "“"+option.Text+"”"); option.Cost != nil {
			options[i] += fmt.Sprint(" at ", *option.Cost)
		}
	}
	if p.Kind == "motion" && len(options) == len(count.Sides) {
		for i, side := range []string{"for", "against", "an abstention"} {
			add(true, "Counts as "+side, options[i])
		}
		needed := "More for than against"
		if share, err := count.ParseShare(p.Majority); err == nil {
			if part, whole := share.Fraction(); part != whole-part {
				needed = "At least " + p.Majority + " of the votes for and against"
			}
		}
		add(true, "To carry", needed)
		return terms
	}
	add(p.Max == nil, "Kind", p.Kind)
	add(p.Max != nil, "Kind", p.Kind, ", from ", or(p.Min, 0), " to ", or(p.Max, 0))
	add(options != nil, "Options", strings.Join(options, ", "))
	add(p.Labels != nil, "Steps", "“", strings.Join(p.Labels, "”, “"), "”")
	add(p.Points != nil, "Points", p.Points)
	add(p.MaxCost > 0, "A voter may spend", p.MaxCost)
	add(p.Seats > 0, "Seats", p.Seats)
	add(p.Funds > 0, "Funds", p.Funds)
	add(p.Rule != "", "Counting rule", p.Rule)
	return terms
}
