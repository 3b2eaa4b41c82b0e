package organiser

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

func TestADraftWithAConditionalQuestionIsToldOfItsError(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	written := draft("1h")
	written.Quorum = "most"
	written.Questions = []plan.Question{
		{Text: "How do you travel?", Options: plan.Options("Car", "Foot")},
		{Text: "Which fuel?", Options: plan.Options("Petrol", "Electric"), OnlyIf: []organising.OnlyIf{{Question: 1, Options: []string{"Car"}}}},
	}
	plain := o.id
	o.must(o.SaveDraft(plain, written))
	onRoll, err := o.NewDraftOn(o.makeRollCalmly(), written)
	o.must(err)
	for _, id := range []string{plain, onRoll} {
		_, err := o.Review(o.Context(), id)
		o.refused(err, "quorum")
	}
}
