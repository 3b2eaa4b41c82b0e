package backlog

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestDistanceExplainsNoDealingThatIsFarBehindTheOthers(t *testing.T) {
	const trip = 80 * time.Millisecond
	drawn := time.UnixMilli(1e12)
	for _, edition := range []uint32{genesis.ServiceEdition, genesis.FifthEdition} {
		var transit Transit
		for _, step := range []struct {
			trips, dealings int
			want            bool
		}{{9, 0, true}, {10, 1, true}, {12, 1, true}, {13, 1, false}, {14, 2, true}, {17, 2, false}} {
			job := &api.Job{Id: 1, Edition: edition, Stage: api.Stage_STAGE_KEYGEN, Drawn: &api.Drawn{TimeMs: drawn.UnixMilli()}, Dealings: make([]*api.Dealing, step.dealings)}
			// In edition 4 each dealing comes by itself, and nobody has waited for the rest.
			if got := transit.Explains(job, drawn.Add(time.Duration(step.trips)*trip), trip); got != (step.want || edition == genesis.ServiceEdition) {
				t.Errorf("in edition %d, with %d dealings after %d trips, it says %v", edition, step.dealings, step.trips, got)
			}
		}
	}
}

func TestTransitForgetsOldPolls(t *testing.T) {
	var transit Transit
	for id := range uint64(100) {
		now := time.UnixMilli(1e12).Add(time.Duration(id) * time.Second)
		job := &api.Job{Id: id, Edition: genesis.FifthEdition, Stage: api.Stage_STAGE_KEYGEN, Drawn: &api.Drawn{TimeMs: now.UnixMilli()}, Dealings: make([]*api.Dealing, 1)}
		transit.Explains(job, now, time.Second)
	}
	if len(transit.latest) > 6 {
		t.Errorf("it remembers %d polls", len(transit.latest))
	}
}
