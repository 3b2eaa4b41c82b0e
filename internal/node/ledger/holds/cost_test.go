package holds

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// The polls that the calls have no business with are spoilt, so that touching one panics.
func TestAGatewaysCallTouchesOnlyItsOwnClosedPolls(t *testing.T) {
	job := func(id uint64, closes time.Duration, gateway Key) *api.Job {
		spec := &api.JobSpec{ClosesMs: epoch.Add(closes).UnixMilli()}
		return &api.Job{Id: id, Requested: &api.Requested{Spec: spec, Gateways: []*api.Gateway{{Key: gateway[:]}}}}
	}
	l := New(Config{Signers: 1})
	l.Tick(epoch, View{Voting: []*api.Job{job(1, 2*time.Hour, a), job(2, time.Second, b), job(3, time.Hour, a), job(4, time.Second, a)}})
	for _, id := range []uint64{1, 2} {
		l.polls[id] = nil
	}
	l.byGateway[a][2], l.byGateway[b][0] = nil, nil
	now := epoch.Add(time.Minute)
	l.Ticketed(now, a, 0, nil)
	if awaited := l.Heard(now, a); !slices.Equal(awaited, []uint64{4}) {
		t.Errorf("it is told that %v await it", awaited)
	}
}
