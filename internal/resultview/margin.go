package resultview

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// marginsOf says how close a result is, so that a reader can tell whether missing ballots could matter.
// The pages have the same sentences, in web/pages/explorer/margin.js.
func marginsOf(result *observing.Result) (sentences []string) {
	if result.IsOnlineOnly() {
		return nil
	}
	spec := result.Job.Spec()
	_, weight := result.Turnout()
	add := func(what string, margin uint64, unit string) {
		sentences = append(sentences, fmt.Sprintf("The %s is %s%s.", what, Weighed(margin, counting.Decimals(spec.GetWeightDecimals())), unit))
	}
	if !result.QuorumMet() {
		add("margin by which the quorum was missed", spec.Quorum-weight, "")
	}
	for i, view := range Questions(spec) {
		q, outcome := spec.Questions[i], result.Questions[i]
		gap, hasGap := outcome.Margin()
		switch between := fmt.Sprintf("narrowest margin between two options of %q", view.Text); {
		case q.Kind == api.Question_KIND_MOTION:
			majority, _ := records.Majority(q) // or there would be no result
			ayes, noes := uint64(outcome.Totals[0]), uint64(outcome.Totals[1])
			if margin, ok := (counting.Motion{For: ayes, Against: noes, Abstain: weight - min(weight, ayes+noes), Base: q.GetBase().GetWeight()}).Margin(majority, spec.Quorum); ok {
				add(fmt.Sprintf("margin of further votes that would turn %q", view.Text), margin, "")
			}
		case !hasGap || q.Kind == api.Question_KIND_STV: // where any stage may be the closest
		case q.Kind == api.Question_KIND_UNSPECIFIED || q.Kind == api.Question_KIND_RANKING:
			add(between, gap, "")
		default:
			add(between, gap, ", in points, of which one ballot can give several")
		}
	}
	return sentences
}
