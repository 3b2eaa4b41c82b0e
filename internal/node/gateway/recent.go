package gateway

import (
	"sync"
	"time"
)

// recent is a map that forgets what is not used. An entry lasts at least until
// size/2 others have been used or the idle time has passed.
type recent[K comparable, V any] struct {
	size int
	idle time.Duration

	mu         sync.Mutex
	young, old map[K]V
	turned     time.Time
}

func newRecent[K comparable, V any](size int, idle time.Duration) *recent[K, V] {
	return &recent[K, V]{size: size, idle: idle, young: make(map[K]V), turned: time.Now()}
}

func (r *recent[K, V]) get(key K) (V, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.touch(key)
}

// ensure returns the key's value, calling create if it has none.
func (r *recent[K, V]) ensure(key K, create func() V) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	value, ok := r.touch(key)
	if !ok {
		value = create()
		r.young[key] = value
	}
	return value
}

func (r *recent[K, V]) touch(key K) (V, bool) {
	value, ok := r.young[key]
	if !ok {
		value, ok = r.old[key]
	}
	if len(r.young) >= r.size/2 || time.Since(r.turned) > r.idle {
		r.young, r.old, r.turned = make(map[K]V), r.young, time.Now()
	}
	if ok {
		r.young[key] = value
	}
	return value, ok
}
