package beats

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestACrowdLastsOnlyWhileSomeGatewaySpeaksOfIt(t *testing.T) {
	var crowds Crowds
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		name, gateway string
		after         time.Duration
		awaited       uint32
		want          bool
	}{
		{"the last few bundles", "a", 0, leastCrowd - 1, false},
		{"a crowd", "a", 0, leastCrowd, true},
		{"another gateway has none", "b", 0, 1, true},
		{"it has been served", "a", 0, 1, false},
		{"it is back", "a", 0, leastCrowd, true},
		{"its gateway has died", "b", crowdLife, 1, false},
	} {
		now = now.Add(step.after)
		crowds.Note(&api.Beat{Gateway: []byte(step.gateway), Polls: []*api.Beat_Poll{{Job: 1, Awaited: step.awaited}, {Job: 2, Awaited: 1, GivenUp: leastCrowd}}}, now)
		if large, small := crowds.Awaited(1, now), crowds.Awaited(2, now); large != step.want || small {
			t.Errorf("%s: the two polls are crowded: %v and %v; want %v and false", step.name, large, small, step.want)
		}
	}
}
