package operator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func TestLittleIsKeptOfOneReplicasWord(t *testing.T) {
	me := []byte{1}
	proved := &api.Job{Drawn: &api.Drawn{Committee: []*api.Member{{Operator: me}}}}
	for name, test := range map[string]struct {
		proved *api.Job
		size   int
		kept   bool
	}{
		"a poll that is proved":  {proved, 1 << 10, true},
		"a poll with no proof":   {nil, 1 << 10, false},
		"more than is ever true": {proved, records.MaxMembersPart() + 1, false},
	} {
		w, data := &worker{seats: &seats{node: &node{public: me}}}, make([]byte, test.size)
		heard := &api.Job{Stage: api.Stage_STAGE_DECRYPTING, Shares: []*api.Share{{Value: data}}, Requested: &api.Requested{Digest: data}}
		heard = w.take(seat.News{Heard: heard, Proved: test.proved}, data).Heard
		if (w.total.Load() != nil) != test.kept || (len(heard.Shares) > 0) != test.kept {
			t.Errorf("%s: the total is kept: %v, with %d shares", name, w.total.Load() != nil, len(heard.Shares))
		}
		if heard.Requested != nil || heard.Stage != api.Stage_STAGE_DECRYPTING {
			t.Errorf("%s: the request is kept, or the stage is not", name)
		}
	}
}

func TestTrueSharesAndTotalsAreNotTooLongToKeep(t *testing.T) {
	profile := bfv.Standard
	const overhead = 512 // with its member's dealing and anchor
	shares := bfv.MaxMembers * (field.PackedLen(profile.MaxSlots()) + overhead)
	if total := field.PackedLen(profile.Degree() + profile.MaxSlots()); max(shares, total) > records.MaxMembersPart() {
		t.Errorf("shares take %d bytes, and a total %d", shares, total)
	}
}

// Any organiser's gateway can keep batches coming, and the epoch key stays until the poll's secret is kept.
func TestAFloodOfBatchesDoesNotPutAnErasureOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{cpu: sched.New(1, func(int) {}), metrics: newMetrics(prometheus.NewRegistry())}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var flood sync.WaitGroup
		defer flood.Wait()
		defer cancel()
		for range 4 {
			flood.Go(func() {
				for ctx.Err() == nil {
					n.cpu.DoBy(ctx, sched.Bulk, time.Now(), func() error { return sleep.For(ctx, 10*time.Millisecond) })
				}
			})
		}
		synctest.Wait()
		w := &worker{seats: newSeats(ctx, n, nil)}
		keep := seat.Action{Kind: seat.Keep, Stage: api.Stage_STAGE_VOTING, Deadline: time.Now().Add(time.Hour)}
		if err := w.compute(ctx, keep, "anchor", func() error { return nil }); err != nil {
			t.Errorf("after a minute the poll's secret has had no turn: %v", err)
		}
	})
}
