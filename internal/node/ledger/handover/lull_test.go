package handover_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

func TestAHandoverWaitsForTheQuietestMoment(t *testing.T) {
	type poll struct {
		closesIn time.Duration
		voters   uint32
	}
	const s = time.Second
	for name, c := range map[string]struct {
		polls            []poll
		patience         time.Duration
		earliest, latest time.Duration
	}{
		"no close is near":     {[]poll{{5 * time.Minute, 10}}, time.Minute, 0, 10 * s},
		"until a poll ends":    {[]poll{{20 * s, 10}}, time.Minute, 20 * s, 35 * s},
		"there is no patience": {[]poll{{20 * s, 10}}, 0, 0, 10 * s},
		"there is no lull":     {[]poll{{20 * s, 1000}, {70 * s, 10}}, 85 * s, 20 * s, 85 * s},
		"waiting is no better": {[]poll{{50 * s, 10}}, 30 * s, 0, 10 * s},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
				time.Sleep(15 * s) // a new box is not level at once
				h, began := n.PrepareHandover(2), time.Now()
				for _, p := range c.polls {
					spec := n.Spec(time.Until(began.Add(p.closesIn)))
					spec.MaxVoters, spec.MaxWeight = p.voters, uint64(p.voters)
					n.Request(spec)
				}
				each(h.Newcomers, (*bubble.Node).Start)
				must(h.SubmitInLull(n.Context(), h.Dialer, c.patience, func(error) {}))
				if took := time.Since(began); took < c.earliest || took > c.latest {
					t.Errorf("the era began after %v", took)
				}
			})
		})
	}
}
