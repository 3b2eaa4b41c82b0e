package moduletest

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestBothLibrariesWriteTheSameTranslationsAndPictures(t *testing.T) {
	type written struct {
		Translations organising.Phrasebook `json:"translations"`
		Picture      []byte                `json:"picture"`
		Spec         *api.JobSpec          `json:"spec"`
		refused      bool
	}
	png := []byte("\x89PNG\r\n\x1a\nrest")
	spec := &api.JobSpec{Title: "Café vote", Questions: []*api.Question{{Text: "Which?", Options: []string{"Tea", "Milk"}}}}
	cases := []written{
		{organising.Phrasebook{"fr": {"Cafe\u0301  vote": " Vote ", "Milk": "Lait", "About Tea": "Du\nthé"}, "de": {"Which?": "Was?"}}, png, spec, false},
		{organising.Phrasebook{"fr-CA": {"Tea": "Milk", "Milk": "Tea"}}, []byte("\xff\xd8\xff\xe0"), spec, false},
		{organising.Phrasebook{}, png, spec, false},
		{organising.Phrasebook{}, []byte("<svg/>"), spec, true},
		{organising.Phrasebook{"fr": {"Tea": "Milk"}}, png, spec, true},
		{organising.Phrasebook{"fr": {"Tea": "Du\nthé"}}, png, spec, true},
		{organising.Phrasebook{"fr": {"Tea": strings.Repeat("é", 129)}}, png, spec, true},
		{organising.Phrasebook{"French": {"Tea": "Thé"}}, png, spec, true},
		{organising.Phrasebook{"en": {"Tea": "Chai"}}, png, spec, true},
	}
	for i, inJS := range ask[[]byte](t, "details", cases) {
		c := cases[i]
		details := &api.Details{Language: "en", Logo: c.Picture}
		for j, text := range spec.Questions[0].Options {
			details.Options = append(details.Options, &api.Details_Option{Option: uint32(j), Description: "About " + text, Picture: c.Picture})
		}
		c.Translations.Translate(spec, details, nil)
		inGo, err := organising.Describe(spec, details)
		if (err != nil) != c.refused || (inJS.Error != "") != c.refused || (err == nil && !bytes.Equal(inGo, inJS.Value)) {
			t.Errorf("%q gives %q, %v in Go, and %q in JavaScript", c.Translations, inGo, err, inJS)
		}
	}
}
