package outbox

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Nothing is known that could fill these in, so each must be refused.
func TestBugBracesAroundAHeadingWithASignAreMailedAsTheyAre(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for _, word := range []string{"{Unit #}", "{Branch/Site}", "{No.}", "{शाखा}"} {
		text := store.Text{Subject: "Vote", Body: word + "\n\n{link}"}
		sent := Fill(new(store.Poll), text, "en", store.Voter{}, "https://a.example/vote#one", "https://b.example/vote#two")
		if checkText(text, placeholders) == nil && strings.Contains(sent.Body, word) {
			t.Errorf("%s is neither refused nor filled in", word)
		}
	}
}
