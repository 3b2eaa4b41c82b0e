package organiser

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A PaperCount is the hand count of one contest, as it is typed. A figure that is nil is not asked for.
type PaperCount struct {
	Contest string `yaml:"contest" json:"contest"`
	// Papers leaves out those that were spoilt.
	Papers string `yaml:"papers" json:"papers"`
	// Weight is theirs, unless each weighs 1.
	Weight    *string         `yaml:"weight" json:"weight,omitempty"`
	Questions []PaperQuestion `yaml:"questions" json:"questions"`

	// StruckOff is how many of its voters are, and StruckWeight their weight.
	StruckOff    uint32 `yaml:"-" json:"struck_off"`
	StruckWeight string `yaml:"-" json:"struck_weight"`
	// Few says that they are fewer than an online result needs, so their totals hide their votes less well.
	Few bool `yaml:"-" json:"few,omitempty"`
}

// A PaperQuestion has a Blank if a paper may leave it unanswered.
type PaperQuestion struct {
	Text    string        `yaml:"question" json:"text"`
	Options []PaperOption `yaml:"options" json:"options"`
	Blank   *string       `yaml:"blank" json:"blank,omitempty"`
}

// A PaperOption has the weight of the papers that picked it.
type PaperOption struct {
	Option string `yaml:"option" json:"option"`
	Total  string `yaml:"total" json:"total"`
}

// countOf returns a contest's form. It has the figures of an earlier return, if that is not nil, and is otherwise to be filled in.
func countOf(contest election.Contest, struck *api.Paper, earlier *api.Paper_Contest) PaperCount {
	spec := contest.Job.Spec()
	decimals := count.Decimals(spec.WeightDecimals)
	voters, weight := records.StruckOffIn(contest.Job, struck)
	figure := func(units uint64, decimals count.Decimals) string {
		if earlier == nil {
			return ""
		}
		return roll.FormatWeight(units, decimals)
	}
	c := PaperCount{
		Contest: contest.Title, Papers: figure(uint64(earlier.GetBallots()), 0),
		StruckOff: voters, StruckWeight: count.Format(weight, decimals), Few: voters > 0 && voters < spec.MinBallots,
	}
	weighsOtherThanOne := func(v *api.Paper_Voter) bool { return v.Weight != decimals.One() && records.InElectorate(spec, v.Cell) }
	if !spec.Unweighted && slices.ContainsFunc(records.StruckOffAtClose(struck, contest.Job.Id), weighsOtherThanOne) {
		c.Weight = new(figure(earlier.GetWeight(), decimals))
	}
	for i, q := range spec.Questions {
		asked, totals := PaperQuestion{Text: q.Text}, &api.Paper_Totals{Options: make([]uint64, len(q.Options))}
		if earlier != nil {
			totals = earlier.Questions[i]
		}
		for j, option := range q.Options {
			asked.Options = append(asked.Options, PaperOption{option, figure(totals.Options[j], decimals)})
		}
		if records.MayBeBlank(q) {
			asked.Blank = new(figure(totals.Blank, decimals))
		}
		c.Questions = append(c.Questions, asked)
	}
	return c
}

// readInto holds a count to its blank form, so that no total goes to another option, and none that was forgotten is taken for 0.
// Only a contest in which nobody is struck off may be left blank.
func (c PaperCount) readInto(part *api.Paper_Contest, form PaperCount, job *api.Job) error {
	decimals := count.Decimals(job.Spec().WeightDecimals)
	var first error
	figure := func(what string, typed *string, decimals count.Decimals) uint64 {
		if typed == nil || strings.TrimSpace(*typed) == "" {
			if form.StruckOff > 0 {
				first = cmp.Or(first, fmt.Errorf("there is no figure for %s; write 0 for none", what))
			}
			return 0
		}
		units, err := roll.ParseWeight(*typed, decimals)
		if err != nil {
			first = cmp.Or(first, fmt.Errorf("for %s, %w", what, err))
		}
		return units
	}
	papers := figure("the papers", &c.Papers, 0)
	if papers > uint64(form.StruckOff) {
		return fmt.Errorf("it has %d papers, and only %d of its voters are struck off; count no paper that was set aside", papers, form.StruckOff)
	}
	part.Ballots, part.Weight = uint32(papers), papers*decimals.One()
	if form.Weight != nil || c.Weight != nil {
		part.Weight = figure("their weight", c.Weight, decimals)
	}
	if !slices.EqualFunc(c.Questions, form.Questions, PaperQuestion.isLike) {
		return errors.New("its questions and options must be those of the ballot, in their order")
	}
	for i, q := range c.Questions {
		totals := new(api.Paper_Totals)
		for _, option := range q.Options {
			totals.Options = append(totals.Options, figure("“"+option.Option+"”", &option.Total, decimals))
		}
		if form.Questions[i].Blank != nil || q.Blank != nil {
			totals.Blank = figure(fmt.Sprint("the blanks of question ", i+1), q.Blank, decimals)
		}
		if err := records.CheckTotals(job.Spec(), i, totals, part.Weight); err != nil {
			first = cmp.Or(first, fmt.Errorf("its papers cannot give these totals for question %d: %w", i+1, err))
		}
		part.Questions = append(part.Questions, totals)
	}
	return first
}

func (q PaperQuestion) isLike(form PaperQuestion) bool {
	return q.Text == form.Text && slices.EqualFunc(q.Options, form.Options, func(a, b PaperOption) bool { return a.Option == b.Option })
}
