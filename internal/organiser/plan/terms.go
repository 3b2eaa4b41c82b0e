package plan

import (
	"fmt"
	"maps"
	"slices"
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
	add(true, "Kind", p.kindInWords())
	add(options != nil, "Options", strings.Join(options, ", "))
	add(p.Labels != nil, "Steps", "“", strings.Join(p.Labels, "”, “"), "”")
	add(p.Points != nil, "Points for each place", strings.Join(strings.Fields(strings.Trim(fmt.Sprint(p.Points), "[]")), ", "))
	for _, name := range slices.Sorted(maps.Keys(p.Categories)) {
		limits := p.Categories[name].inWords()
		add(limits != "", "In the category “"+name+"”", limits)
	}
	add(p.MaxCost > 0, "A voter may spend", p.MaxCost)
	add(p.Seats > 0, "Seats", p.Seats)
	add(p.Funds > 0, "Funds", p.Funds)
	add(p.Rule != "", "Counting rule", map[count.Rule]string{count.Scottish: "Scottish", count.Meek: "Meek"}[count.Rule(p.Rule)])
	return terms
}

// kindInWords says how it is answered, and within what range.
func (p Question) kindInWords() string {
	span := fmt.Sprint("from ", or(p.Min, 0), " to ", or(p.Max, 0))
	if or(p.Min, 0) == or(p.Max, 0) {
		span = fmt.Sprint(or(p.Max, 0))
	}
	return map[string]string{
		"pick": "Choose " + span, "scale": "Rate " + span, "number": "Give a number " + span, "budget": "Share out " + span + " points",
		"quadratic": fmt.Sprint("Spend up to ", or(p.Max, 0), " credits for or against"), "stv": "Rank " + span + ", with transfers",
		"ranking": "Rank, head to head", "borda": "Rank, by points", "motion": "For, against or abstain",
	}[p.kind()]
}

// inWords is empty if there are none.
func (l Limits) inWords() string {
	var all []string
	if l.Min > 0 {
		all = append(all, fmt.Sprint("choose at least ", l.Min))
	}
	if l.Max != nil {
		all = append(all, fmt.Sprint("choose at most ", *l.Max))
	}
	if l.MaxCost != nil {
		all = append(all, fmt.Sprint("spend at most ", *l.MaxCost))
	}
	return strings.Join(all, ", ")
}
