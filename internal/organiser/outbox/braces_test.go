package outbox

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestBracesAreFilledInOrRefused(t *testing.T) {
	for _, heading := range []string{"Unit #", "Branch/Site", "No.", "शाखा", "2027"} {
		word, voter := "{"+heading+"}", store.Voter{}
		voter.MemberNo = "7"
		if err := json.Unmarshal([]byte(`[["`+heading+`", "Flat C"]]`), &voter.Other); err != nil {
			t.Fatal(err)
		}
		text := store.Text{Subject: "Vote", Body: "At " + word + "\n\n{link}"}
		if checkText(text, placeholders) == nil {
			t.Errorf("%s is taken, though no column has that heading", word)
		}
		sent := Fill(new(store.Poll), text, "en", voter, "https://a.example/vote#one", "https://b.example/vote#two")
		if err := checkText(text, append(slices.Clip(placeholders), word)); err != nil || !strings.HasPrefix(sent.Body, "At Flat C\n") {
			t.Errorf("%s gives %q, %v", word, sent.Body, err)
		}
	}
	for _, slip := range []string{"{name", "name}", "{name)", "{}", "{{name}}"} {
		if checkText(store.Text{Subject: "Vote", Body: "Dear " + slip + ",\n\n{link}"}, placeholders) == nil {
			t.Errorf("%s is taken", slip)
		}
	}
}
