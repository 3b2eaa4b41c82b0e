package casting

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestACrowdPutsOffTheLastMomentOnlyByWhatTheLogShows(t *testing.T) {
	const closes, window = 1_000_000, 3_600_000
	const grace, most = 300_000, window / 4
	for name, c := range map[string]struct {
		crowd *api.Crowded
		own   []*api.Gateway
		added int64
	}{
		"no crowd":          {},
		"before the close":  {crowd: &api.Crowded{FromMs: 1, UntilMs: closes - 1}},
		"across the close":  {crowd: &api.Crowded{FromMs: 1, UntilMs: closes + 6000}, added: 6000},
		"after the close":   {crowd: &api.Crowded{FromMs: closes + 1000, UntilMs: closes + 4000}, added: 3000},
		"a long one":        {crowd: &api.Crowded{FromMs: 1, UntilMs: 2 * closes}, added: most},
		"with own gateways": {crowd: &api.Crowded{FromMs: 1, UntilMs: 2 * closes}, own: []*api.Gateway{{}}},
	} {
		record := &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{ClosesMs: closes, DecryptWindowMs: window, Gateways: c.own}}}
		if added := (&shardState{crowd: c.crowd}).lastMomentMs(record) - closes - grace; added != c.added {
			t.Errorf("%s: %d ms are added, and not %d", name, added, c.added)
		}
	}
}
