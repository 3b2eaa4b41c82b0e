package casting

import (
	"slices"
	"testing"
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

// They cannot level off: 32 gateways that lag look like 31 that hang, and one honest one must be enough.
func TestAVoterSendsOneMoreRequestForEachHalfMinuteOfLag(t *testing.T) {
	for _, lag := range []int{12_000, 24_000, 48_000, 96_000} {
		if requests, most := requestsAtLag(lag), 2+lag/30_000; requests > most {
			t.Errorf("a voter sends %d requests at a lag of %d ms, want at most %d", requests, lag, most)
		}
	}
}
