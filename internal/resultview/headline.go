package resultview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

const (
	// fewOptions are all given, in the ballot's order: for, against and abstain.
	fewOptions        = 3
	mostHeadlineLines = 8
)

// headline is a question's result in a few lines. One that decides nothing gets figures, and no verdict.
// The pages have the same rule, in web/pages/explorer/headline.js.
func (q QuestionResult) headline() string {
	switch kind := q.rule.Kind; {
	case q.isOnlineOnly: // paper could put any option first, so none is left out
		return optionLines(q.Options, func(o optionResult) string { return string(o.Total) })
	case q.onlyOrders() && len(q.Tied) > 0:
		return "A tie: " + strings.Join(q.Tied, ", ")
	case q.onlyOrders() && len(q.Winners) == 1 && !q.ByLot:
		return q.Winners[0]
	case q.Verdict() != nil:
		return strings.Join(q.Verdict(), "\n")
	case kind == question.Pick:
		return q.mostPicked()
	case kind == question.Budget && len(q.Options) > fewOptions:
		return q.howMany("got a share")
	case kind == question.Budget:
		var whole float64
		for _, o := range q.Options {
			whole += float64(o.total)
		}
		return optionLines(q.Options, func(o optionResult) string { return fmt.Sprintf("%.1f%%", 100*float64(o.total)/max(whole, 1)) })
	case kind == question.Quadratic && len(q.Options) > fewOptions:
		if shown := q.leaders(fewOptions); len(shown) > 0 && len(shown) <= mostHeadlineLines {
			return optionLines(shown, optionResult.signed)
		}
		return q.howMany("got more votes for than against")
	case kind == question.Quadratic:
		return optionLines(q.Options, optionResult.signed)
	}
	return optionLines(q.Options, func(o optionResult) string {
		if o.Mean == nil {
			return "no answers"
		}
		return fmt.Sprintf("mean %.2f", *o.Mean)
	})
}

// mostPicked lists as many options as a voter could pick, or a few if that is one, and all that tie with the last.
func (q QuestionResult) mostPicked() string {
	votes := func(o optionResult) string {
		if o.Total == "1" {
			return "1 vote"
		}
		return string(o.Total) + " votes"
	}
	picked, places := q.aboveZero(), q.rule.Max
	switch {
	case len(picked) == 0 && len(q.Options) > 1:
		return "No option got a vote"
	case len(picked) == 0, places == 1 && len(q.Options) <= fewOptions:
		return optionLines(q.Options, votes)
	case places == 1:
		places = fewOptions
	}
	shown := q.leaders(places)
	if len(shown) > mostHeadlineLines {
		return q.howMany("got votes")
	}
	return optionLines(shown, votes)
}

// leaders are those above zero in the first places, and all that tie with the last of them.
func (q QuestionResult) leaders(places int) []optionResult {
	sorted := q.aboveZero()
	if len(sorted) == 0 {
		return nil
	}
	slices.SortStableFunc(sorted, func(a, b optionResult) int { return cmp.Compare(b.total, a.total) })
	last := sorted[min(places, len(sorted))-1]
	return slices.DeleteFunc(sorted, func(o optionResult) bool { return o.total < last.total })
}

func (q QuestionResult) aboveZero() []optionResult {
	return slices.DeleteFunc(slices.Clone(q.Options), func(o optionResult) bool { return o.total <= 0 })
}

func (q QuestionResult) howMany(did string) string {
	return fmt.Sprintf("%d of %d options %s", len(q.aboveZero()), len(q.Options), did)
}

func optionLines(options []optionResult, describe func(optionResult) string) string {
	var lines []string
	for _, o := range options {
		lines = append(lines, strings.TrimPrefix(o.Option+": "+describe(o), ": "))
	}
	return strings.Join(lines, "\n")
}
