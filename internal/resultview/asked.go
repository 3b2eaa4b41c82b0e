package resultview

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// An askedView says whom a question with conditions was put to. Its percentages and its blank are of their Weight.
// web/module/asked.js has the same rule.
type askedView struct {
	OnlyIf []organising.OnlyIf `json:"only_if"`
	Weight json.Number         `json:"weight"`
	// OnlyAnswers says that totals cannot show who was asked, so the Weight is of those who answered.
	OnlyAnswers bool `json:"only_answers,omitempty"`
}

// leaveOutUnasked is for a question with conditions. Its ballots cannot tell one who was not asked from one who left it blank, but the earlier totals may.
func (r *QuestionResult) leaveOutUnasked(onlyIf []organising.OnlyIf, questions []Question, outcomes []observing.QuestionResult) {
	answered := r.answered()
	asked, isKnown := weightAsked(onlyIf, questions, outcomes)
	// No proof stops a ballot from answering what it was not asked.
	r.weight = max(asked, answered)
	r.Asked = &askedView{onlyIf, Weighed(r.weight, r.decimals), !isKnown}
	if r.outcome.Blank = r.weight - answered; !isKnown {
		r.Blank = ""
	} else if r.Blank != "" {
		r.Blank = Weighed(r.outcome.Blank, r.decimals)
	}
}

// answered is the weight that is known to have answered: for a scale or a number, the option that most did.
func (r *QuestionResult) answered() (weight uint64) {
	if r.Blank != "" {
		return r.weight - r.outcome.Blank
	}
	if r.outcome.Values == nil {
		return r.weight
	}
	for _, values := range r.outcome.Values {
		weight = max(weight, values.Answered)
	}
	return weight
}

// weightAsked is known if there is one condition, and no voter could meet it twice.
func weightAsked(onlyIf []organising.OnlyIf, questions []Question, outcomes []observing.QuestionResult) (weight uint64, isKnown bool) {
	skip := onlyIf[0]
	earlier := questions[skip.Question-1]
	if len(onlyIf) > 1 || (earlier.Max > 1 && len(skip.Options) > 1) {
		return 0, false
	}
	for i, option := range earlier.Options {
		if slices.ContainsFunc(skip.Options, func(named string) bool { return display.Plain(named) == option }) {
			weight += uint64(outcomes[skip.Question-1].Totals[i])
		}
	}
	return weight, true
}

func (a *askedView) conditions() string {
	var all []string
	for _, skip := range a.OnlyIf {
		all = append(all, display.Plain(skip.String()))
	}
	return strings.Join(all, ", and ")
}

// Sentence goes above the question's figures.
func (a *askedView) Sentence() string {
	who := "were asked"
	if a.OnlyAnswers {
		who = "answered"
	}
	return fmt.Sprintf("Asked only if %s. The figures are of the %s who %s.", a.conditions(), a.Weight, who)
}
