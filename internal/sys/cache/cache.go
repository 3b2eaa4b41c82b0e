// Package cache keeps things that can be made again, within a budget of bytes.
package cache

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

var errPanicked = errors.New("cache: the loader panicked")

// Unkept is the size that a loader gives a value which is not worth keeping.
const Unkept = -1

// A Cache drops the least recently used values first. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	budget int

	mu      sync.Mutex
	entries map[K]*entry[K, V]
	byUse   list.List // of the loaded entries, the latest first
	bytes   int
}

type entry[K comparable, V any] struct {
	key    K
	loaded chan struct{} // closed once value and err are set
	value  V
	err    error

	size int
	used time.Time
	// needed is when DropUnneeded last found it so.
	needed time.Time
	place  *list.Element
}

// New returns a cache whose values' sizes add up to no more than budget.
func New[K comparable, V any](budget int) *Cache[K, V] {
	return &Cache[K, V]{budget: budget, entries: map[K]*entry[K, V]{}}
}

// Get returns the key's value. If there is none, the first caller loads it and
// the others wait for that, so load should not depend on its caller's patience.
// An error is not kept, and nor is a value whose size is given as Unkept.
func (c *Cache[K, V]) Get(ctx context.Context, key K, load func() (value V, size int, err error)) (V, error) {
	e, isNew := c.find(key)
	if isNew {
		defer c.finish(e)
		e.value, e.size, e.err = load()
		return e.value, e.err
	}
	select {
	case <-e.loaded:
		return e.value, e.err
	case <-ctx.Done():
		var none V
		return none, ctx.Err()
	}
}

// Peek returns the key's value if it is kept, and neither loads it nor waits.
func (c *Cache[K, V]) Peek(key K) (value V, kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil || e.place == nil {
		return value, false
	}
	e.used = time.Now()
	c.byUse.MoveToFront(e.place)
	return e.value, true
}

func (c *Cache[K, V]) find(key K) (e *entry[K, V], isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e = c.entries[key]; e == nil {
		e = &entry[K, V]{key: key, loaded: make(chan struct{}), err: errPanicked}
		c.entries[key] = e
		return e, true
	}
	if e.place != nil {
		e.used = time.Now()
		c.byUse.MoveToFront(e.place)
	}
	return e, false
}

func (c *Cache[K, V]) finish(e *entry[K, V]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(e.loaded)
	if e.err != nil || e.size == Unkept {
		delete(c.entries, e.key)
		return
	}
	e.used, e.place = time.Now(), c.byUse.PushFront(e)
	c.bytes += e.size
	for c.bytes > c.budget {
		c.drop(c.byUse.Back().Value.(*entry[K, V]))
	}
}

func (c *Cache[K, V]) drop(e *entry[K, V]) {
	c.byUse.Remove(e.place)
	delete(c.entries, e.key)
	c.bytes -= e.size
}

// DropIdle drops the values that have not been used for the given time.
func (c *Cache[K, V]) DropIdle(idle time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.byUse.Len() > 0 {
		oldest := c.byUse.Back().Value.(*entry[K, V])
		if time.Since(oldest.used) < idle {
			return
		}
		c.drop(oldest)
	}
}

// DropUnneeded drops the values that have been neither used nor found needed for
// the given time. It asks about every key, and needed must not call the cache.
func (c *Cache[K, V]) DropUnneeded(linger time.Duration, needed func(K) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for key, e := range c.entries {
		switch {
		case needed(key):
			e.needed = now
		case e.place != nil && now.Sub(e.needed) >= linger && now.Sub(e.used) >= linger:
			c.drop(e)
		}
	}
}

// Bytes is the size of all that is kept.
func (c *Cache[K, V]) Bytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
