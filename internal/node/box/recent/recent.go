// Package recent keeps the values that were put last, up to some weight in all. A box uses
// a ballot a few times within seconds, and seldom again, so no use needs to be noted.
package recent

// A Map is not safe for concurrent use.
type Map[K comparable, V any] struct {
	// newer takes the place of older once it has been given half of the weight.
	newer, older map[K]V
	weight, most int
}

// New returns an empty map. It forgets no value until more than half of that weight has been put after it.
func New[K comparable, V any](most int) *Map[K, V] {
	return &Map[K, V]{newer: map[K]V{}, older: map[K]V{}, most: most}
}

// Get returns the last value that was put for a key, or nothing.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	if value, ok = m.newer[key]; !ok {
		value, ok = m.older[key]
	}
	return value, ok
}

// Put replaces any value of a key.
func (m *Map[K, V]) Put(key K, value V, weight int) {
	if m.weight += weight; m.weight > m.most/2 {
		clear(m.older)
		m.newer, m.older, m.weight = m.older, m.newer, weight
	}
	m.newer[key] = value
}

// Delete forgets a key.
func (m *Map[K, V]) Delete(key K) {
	delete(m.newer, key)
	delete(m.older, key)
}
