package casting

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// requestsAtLag counts what a voter sends to 32 gateways, each of which reads its requests so many milliseconds late.
func requestsAtLag(lag int) (requests int) {
	lagging := func(p post) []word {
		words := slices.Clone(healthy(p))
		for i := range words {
			words[i].after += lag
		}
		return words
	}
	story := vector{Closes: far}
	story.play(slices.Repeat([]conduct{lagging}, 32))
	for _, turn := range story.Turns {
		requests += len(turn.Stubs) + len(turn.Uploads)
	}
	return requests
}

// Unless a voter's requests level off, no spare capacity is sure to work a lag off.
func TestBugVotersSendEverMoreToGatewaysThatLag(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	few, many := requestsAtLag(5000), requestsAtLag(45_000)
	if many > few {
		t.Errorf("a voter sends %d request with no lag, %d at 2 s, %d at 5 s and %d at 45 s", requestsAtLag(0), requestsAtLag(2000), few, many)
	}
}
