package merklelog

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
)

// A Memo keeps the stored hashes that proofs of one log have lately used. Proofs made at
// about the same time share most of them, and reading one is dearer than all else in a
// proof. It is safe for concurrent use, and the zero value is ready.
type Memo struct {
	slots atomic.Pointer[[]slot]
	// A proof reads a hundred hashes, and hundreds are made at once. So the slots are spread over many locks.
	locks [256]sync.Mutex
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
	want := min(max(1<<bits.Len64(hashes), leastSlots), mostSlots)
	isShort := func() bool {
		slots := m.slots.Load()
		return slots == nil || len(*slots) < want
	}
	if isShort() {
		m.locks[0].Lock()
		defer m.locks[0].Unlock()
		if isShort() {
			m.slots.Store(new(make([]slot, want)))
		}
	}
}

// lock returns a hash's slot. The count of slots is a multiple of that of locks, so a slot has only one.
func (m *Memo) lock(index int64) (*slot, *sync.Mutex) {
	slots, lock := *m.slots.Load(), &m.locks[index%int64(len(m.locks))]
	lock.Lock()
	return &slots[index%int64(len(slots))], lock
}

// get and put do nothing on a nil Memo.
func (m *Memo) get(index int64) (tlog.Hash, bool) {
	if m == nil {
		return tlog.Hash{}, false
	}
	slot, lock := m.lock(index)
	defer lock.Unlock()
	return slot.hash, slot.after == index+1
}

func (m *Memo) put(index int64, hash tlog.Hash) {
	if m == nil {
		return
	}
	slot, lock := m.lock(index)
	defer lock.Unlock()
	slot.after, slot.hash = index+1, hash
}

// putCompleted takes what is stored under [HashPrefix] for a leaf.
func (m *Memo) putCompleted(leaf uint64, roots []byte) {
	if m == nil {
		return
	}
	m.makeRoom(2 * (leaf + 1))
	first := tlog.StoredHashIndex(0, int64(leaf))
	for level := range len(roots) / tlog.HashSize {
		m.put(first+int64(level), tlog.Hash(roots[level*tlog.HashSize:]))
	}
}
