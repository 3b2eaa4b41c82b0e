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
func TestAVoterSendsOneMoreRequestEachTimeThatTheLagDoubles(t *testing.T) {
	for lag := 12_000; lag <= 48_000; lag *= 2 {
		if few, many := requestsAtLag(lag), requestsAtLag(2*lag); many > few+1 {
			t.Errorf("a voter sends %d requests at a lag of %d ms, and %d at twice that", few, lag, many)
		}
	}
}
