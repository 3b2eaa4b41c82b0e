package backlog

import (
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Words tells from the work that is logged which shards are behind. The zero value is ready, and safe for concurrent use.
type Words struct {
	mu     sync.Mutex
	latest map[uint32]lastWords
}

// lastWords is when a shard's work was last logged with some box behind, and with none.
type lastWords struct{ behind, abreast time.Time }

// Note takes work that the rules have applied, and its entry's time.
func (w *Words) Note(work *api.Work, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest == nil {
		w.latest = map[uint32]lastWords{}
	}
	last := w.latest[work.Shard]
	if slices.ContainsFunc(work.Words, (*api.WorkWord).GetBehind) {
		last.behind = at
	} else {
		last.abreast = at
	}
	w.latest[work.Shard] = last
}

// Behind reports whether all of a shard's recent work says so. One box that is, or says that it is, does not slow a shard that can do without it.
func (w *Words) Behind(shard uint32, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := w.latest[shard]
	return now.Sub(last.behind) < intake.WorkLag && last.behind.After(last.abreast) && now.Sub(last.abreast) >= narrowEvery
}
