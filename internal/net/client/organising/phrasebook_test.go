package organising

import (
	"reflect"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestATranslationFollowsItsText(t *testing.T) {
	book := Phrasebook{"fr": {"Lunch": "Déjeuner", "Soup": "Soupe", "Hot": "Chaude", "North": "Nord"}, "de": {"Salad": "Salat"}}
	for _, options := range [][]string{{"Soup", "Salad", "Pie"}, {"Pie", "Salad", "Soup"}} {
		spec := &api.JobSpec{Title: "Lunch", Groups: []string{"North", "South"}, Questions: []*api.Question{{Options: options}}}
		soup := uint32(slices.Index(options, "Soup"))
		details := &api.Details{Language: "en", Options: []*api.Details_Option{{Option: soup, Description: "Hot"}}}
		book.Translate(spec, details, nil)
		if _, err := Describe(spec, details); err != nil || book.CheckUsed(Texts(spec, details, nil)) != nil {
			t.Fatal(err)
		}
		spec = withBreakdowns(spec)
		french, described := records.Translate(spec, details, "fr")
		if french.Title != "Déjeuner" || french.Questions[0].Options[soup] != "Soupe" || described.Options[0].Description != "Chaude" || french.Breakdowns[0].Groups[0] != "Nord" {
			t.Errorf("got %v and %v", french, described)
		}
		if again := PhrasebookOf(spec, details); !reflect.DeepEqual(again, book) {
			t.Errorf("read back, it is %v", again)
		}
	}
}

func TestSlipsInATranslationAreRefused(t *testing.T) {
	spec, details := &api.JobSpec{Questions: []*api.Question{{Options: []string{"Soup", "Salad"}}}}, &api.Details{Language: "en"}
	if (Phrasebook{"fr": {"Suop": "Soupe"}}).CheckUsed(Texts(spec, details, nil)) == nil {
		t.Error("a misspelt text passes")
	}
	Phrasebook{"fr": {"Soup": "Salad"}}.Translate(spec, details, nil)
	if _, err := Describe(spec, details); err == nil {
		t.Error("two options read the same")
	}
}
