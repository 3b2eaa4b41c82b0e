package backlog

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// burst returns how many of 300 requests at once find no room in a line of 96, from which one is drawn at each interval.
func burst(t *testing.T, drawEvery time.Duration) int64 {
	var line, refused atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		door := NewDoor(func() int { return 96 - int(line.Load()) })
		var requests sync.WaitGroup
		for range 300 {
			requests.Go(func() {
				defer door.Enter(t.Context())()
				if time.Sleep(5 * time.Millisecond); line.Add(1) > 96 {
					line.Add(-1)
					refused.Add(1)
				}
			})
		}
		for began := time.Now(); time.Since(began) < DoorPatience; time.Sleep(drawEvery) {
			line.Add(-min(1, line.Load()))
		}
		requests.Wait()
	})
	return refused.Load()
}

func TestABurstIsRefusedOnlyByANetworkThatDrawsSlowly(t *testing.T) {
	if fast, slow := burst(t, 30*time.Millisecond), burst(t, time.Second); fast != 0 || slow < 190 {
		t.Errorf("a fast network refused %d, and a slow one %d", fast, slow)
	}
}

func TestTheFrontHasEachShardsFirstAndTheOverdue(t *testing.T) {
	now := time.Now()
	patient, overdue, other := requested(now, time.Hour), requested(now.Add(-time.Minute), 70*time.Second), requested(now, time.Hour)
	other.Requested.Shard = 1
	hurried, overdueLater := requested(now, time.Minute), requested(now.Add(-9*time.Hour), 11*time.Hour)
	front := Front(append(slices.Repeat([]*api.Job{patient}, 1000), overdue, other, overdueLater, hurried), func(job *api.Job) uint32 { return job.Requested.Shard }, now)
	if want := slices.Concat([]*api.Job{overdue, hurried}, slices.Repeat([]*api.Job{patient}, frontLength-2), []*api.Job{other, overdueLater}); !slices.Equal(front, want) {
		t.Errorf("the front has %d jobs", len(front))
	}
}

func TestOnlyAShardThatIsBehindIsSlowed(t *testing.T) {
	var words Words
	now := time.Now()
	say := func(shard uint32, behind bool, ago time.Duration) {
		words.Note(&api.Work{Shard: shard, Words: []*api.WorkWord{{}, {Behind: behind}}}, now.Add(-ago))
	}
	say(0, false, time.Second)
	say(0, true, 0)
	say(1, false, 100*time.Millisecond) // it has Q boxes that are not
	say(1, true, 0)
	say(2, true, 3*time.Second)
	gauge := Gauge{Shard: func(job *api.Job) uint32 { return job.Requested.Shard }, Behind: func(shard uint32) bool { return words.Behind(shard, now) }}
	var open []*api.Job
	for shard := range uint32(3) {
		open = append(open, dealing(now.Add(-100*time.Millisecond), 5))
		open[shard].Requested.Shard = shard
	}
	rush := dealing(now, 0)
	rush.Requested.Shard = 3
	gauge.Open = func() []*api.Job { return append(slices.Repeat([]*api.Job{rush}, 100), open...) }
	for shard, job := range open {
		if stuck := gauge.Stuck(job, now); stuck != (shard > 0) {
			t.Errorf("the spares of shard %d are called: %v", shard, stuck)
		}
	}

	var w window
	w.admits(0, View{Now: now, Behind: true})
	if w.admits(firstWidth*2/3, View{Now: now, Behind: true}) {
		t.Error("the window has not narrowed")
	}
}
