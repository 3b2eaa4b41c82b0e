package backlog

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// queueing is how much longer than the quickest a key may take. Members take a wait of 2 s for a fault, and send copies.
const queueing = 500 * time.Millisecond

// While processors are short, a window's lead on its flow is so many times less, and so is any queueing beyond slowKey.
// At two keys a second the narrowest window is by itself a queue of 2 s, and after 3 s every spare deals too.
const tightening, slowKey = 4, time.Second

// A flow measures how fast keys are made, and so how many dealings can be on their way without standing in a queue.
// The leader's own lag does not show that, once the boxes check them. The zero value is ready.
type flow struct {
	dealing map[uint64]passage // by job, since its draw
	keyed   []passage          // since its key, the oldest first
	// quickest is the least time from a draw to a key, or zero until there has been one.
	quickest time.Duration
}

type passage struct {
	since  time.Time
	slices int64
}

func slicesOf(job *api.Job) int64 {
	return int64(job.Spec().GetThreshold() * job.Spec().GetCommittee())
}

// look takes a job that has left the stage of dealing for one that has just had its key.
func (f *flow) look(view View, short bool) {
	dealing := make(map[uint64]passage, len(f.dealing))
	for _, job := range view.Open {
		if job.Stage == api.Stage_STAGE_KEYGEN {
			dealing[job.Id] = passage{time.UnixMilli(job.GetDrawn().GetTimeMs()), slicesOf(job)}
		}
	}
	for id, p := range f.dealing {
		if _, still := dealing[id]; !still {
			f.keyed = append(f.keyed, passage{view.Now, p.slices})
			if took := max(view.Now.Sub(p.since), Freshness); f.quickest == 0 || took < f.quickest {
				f.quickest = took
			}
		}
	}
	f.dealing = dealing
	allowed := f.quickest + queueing
	if short {
		allowed = min(allowed, max(slowKey, f.quickest+queueing/tightening))
	}
	f.keyed = slices.DeleteFunc(f.keyed, func(p passage) bool { return view.Now.Sub(p.since).Abs() > allowed })
}

// admits reports whether so many slices are fewer than have lately become keys in the time that one may take.
// While keys are as quick as ever that is always more, however slow the members' links are.
func (f *flow) admits(slices int64) bool {
	for _, p := range f.keyed {
		slices -= p.slices
	}
	return f.quickest == 0 || slices < 0
}
