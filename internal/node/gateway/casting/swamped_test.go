package casting

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
)

func TestAGatewayWithALongBreakKnocksOnlyAtItsOwnURL(t *testing.T) {
	d := &desk{env: &env{key: []byte("own")}}
	d.env.Retry = time.Minute
	doors := []logbook.Door{{Gateway: "own", URL: "https://own"}, {Gateway: "other", URL: "https://other"}, {Gateway: "own"}}
	for since, want := range map[time.Duration][]logbook.Door{0: doors[:1], time.Minute: doors} {
		d.longDelayAt = time.Now().Add(-since)
		if got := d.worthKnocking(slices.Clone(doors)); !slices.Equal(got, want) {
			t.Errorf("%v after its break it knocks at %v", since, got)
		}
	}
}
