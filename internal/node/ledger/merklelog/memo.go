package merklelog

import (
	"math/bits"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
)

// A Memo keeps the stored hashes that proofs of one log have lately used. Proofs made at
// about the same time share most of them, and reading one is dearer than all else in a
// proof. It is safe for concurrent use, and the zero value is ready.
type Memo struct {
	mu    sync.Mutex
	slots []slot
}

type slot struct {
	after int64 // the hash's index plus one, so that zero is an empty slot
	hash  tlog.Hash
}

// A log stores two hashes for each leaf. The most slots take 20 MB, and hold those of 20,000 polls that close together.
const leastSlots, mostSlots = 1 << 12, 1 << 19

// At is like the function [At].
func (m *Memo) At(db pebble.Reader, size uint64) *Tree {
	m.makeRoom(2 * size)
	tree := At(db, size)
	tree.hashes.memo = m
	return tree
}

// makeRoom starts afresh whenever the log has doubled.
func (m *Memo) makeRoom(hashes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if want := min(max(1<<bits.Len64(hashes), leastSlots), mostSlots); want > len(m.slots) {
		m.slots = make([]slot, want)
	}
}

// get and put do nothing on a nil Memo.
func (m *Memo) get(index int64) (tlog.Hash, bool) {
	if m == nil {
		return tlog.Hash{}, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	slot := m.slots[index%int64(len(m.slots))]
	return slot.hash, slot.after == index+1
}

func (m *Memo) put(index int64, hash tlog.Hash) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	slot := &m.slots[index%int64(len(m.slots))]
	slot.after, slot.hash = index+1, hash
}
