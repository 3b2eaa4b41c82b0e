package console

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

// draftOf reads "title: first second", where the words after the colon are questions.
func draftOf(text string) (p plan.Poll) {
	title, questions, _ := strings.Cut(text, ":")
	p.Title = title
	for _, q := range strings.Fields(questions) {
		p.Questions = append(p.Questions, plan.Question{Text: q})
	}
	return p
}

func TestTwoPeoplesChangesAreBothKeptOrRefused(t *testing.T) {
	const refused = ""
	for _, test := range [][4]string{ // what I began from, mine, theirs, and the outcome
		{"t: a", "mine: a", "t: a b", "mine: a b"},
		{"t: a", "mine: a", "theirs: a", refused},
		{"t: a", "same: a", "same: a", "same: a"},
		{"t: a b c", "t: a B c", "t: A b C", "t: A B C"},
		{"t: a b", "t: a B", "t: b", "t: B"},
		{"t: a b", "t: a B", "t: b a", "t: B a"},
		{"t: a b", "t: a B", "t: a", refused},
		{"t: a b", "t: a", "t: a B", refused},
		{"t: a b", "t: A b", "t: X b", refused},
		{"t: a b", "t: b", "t: a B c", "t: B c"},
		{"t: a", "t: a mine", "t: a theirs", "t: a theirs mine"},
		{"t: a mine", "t: a MINE", "t: a theirs mine", "t: a theirs MINE"},
		{"t: a b", "t: a x b", "t: y a b", "t: y a x b"},
		{"t: a b", "t: b a", "t: a B", refused},
		{"t:", "t: mine", "t: theirs", "t: theirs mine"},
		{"t: a", "t:", "u: a", "u:"},
		{"t: a b", "t: A b", "t: b a a", refused},
	} {
		var got plan.Poll
		merged, ok := merge(partsOf(draftOf(test[0])).version(), partsOf(draftOf(test[1])), partsOf(draftOf(test[2])))
		if err := merged.into(&got); err != nil || ok != (test[3] != refused) || (ok && versionOf(got) != versionOf(draftOf(test[3]))) {
			t.Errorf("%q gives %+v, %v, %v", test, got, ok, err)
		}
	}
}

func TestAFieldThatOneClearsStaysCleared(t *testing.T) {
	var got plan.Poll
	merged, ok := merge(partsOf(plan.Poll{Quorum: "5"}).version(), partsOf(plan.Poll{}), partsOf(plan.Poll{Quorum: "5", Locked: true}))
	if err := merged.into(&got); err != nil || !ok || got.Quorum != "" || !got.Locked {
		t.Errorf("got %+v, %v, %v", got, ok, err)
	}
}
