package store

import "sync"

// mostRecent is some seconds of a busy shard's ballots. Twice as many take about 8 MiB.
const mostRecent = 1 << 14

// recent has the entries that were last edited, even those that do not exist. A ballot's is read five times
// in its first second, which from the index would cost as much as its proof. It is safe for concurrent use.
type recent struct {
	mu           sync.Mutex
	newer, older map[key]entry
}

func (r *recent) get(k key) (e entry, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e, found = r.newer[k]; !found {
		e, found = r.older[k]
	}
	return e, found
}

// put must be given every change to an entry, in order, and before the index has it.
func (r *recent) put(entries map[key]entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for k, e := range entries {
		if r.newer == nil || len(r.newer) == mostRecent {
			r.newer, r.older = map[key]entry{}, r.newer
		}
		r.newer[k] = e
	}
}
