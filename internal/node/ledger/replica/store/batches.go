package store

// In a rush each batch has a megabyte or more, and thousands of keys from all over the database.

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// rooms holds the memory of batches that have ended. Pebble keeps none of over 1 MiB, and grows the next by doubling.
var rooms = sync.Pool{New: func() any { return new(emptyBatch()) }}

// maxRoom is the most that is kept of one batch. Every tick uses the pool, so the collector would never empty it.
const maxRoom = 8 << 20

func emptyBatch() []byte { return make([]byte, batchrepr.HeaderLen, 1<<10) }

// inRoom gives a new batch some used memory. Call end in place of Close.
func (s *Store) inRoom(batch *pebble.Batch) (_ *pebble.Batch, end func()) {
	room := rooms.Get().(*[]byte)
	clear((*room)[:batchrepr.HeaderLen])
	s.Check(batch.SetRepr((*room)[:batchrepr.HeaderLen]))
	return batch, func() {
		*room = batch.Repr() // which is other memory, if the database has kept a very large batch
		s.Check(batch.SetRepr(emptyBatch()))
		batch.Close()
		if cap(*room) <= maxRoom {
			rooms.Put(room)
		}
	}
}

// Begin returns an indexed batch for [Store.Commit]. Call end in place of Close.
func (s *Store) Begin() (batch *pebble.Batch, end func()) { return s.inRoom(s.db.NewIndexedBatch()) }

type keyWrite struct {
	key, value []byte
	deletes    bool
	place      int
}

// copyInOrder copies each key's last write, by rising key. The memtable takes those sooner,
// since the search for one key's place goes through the same memory as that for the last.
func (s *Store) copyInOrder(to, from *pebble.Batch) {
	writes := s.sorting[:0]
	defer func() { s.sorting = writes; clear(writes) }()
	for reader := from.Reader(); ; {
		kind, key, value, more, err := reader.Next()
		if s.Check(err); !more {
			break
		}
		if kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			s.Check(to.Apply(from, nil)) // a range, for one, must keep its place
			return
		}
		writes = append(writes, keyWrite{key, value, kind == pebble.InternalKeyKindDelete, len(writes)})
	}
	slices.SortFunc(writes, func(a, b keyWrite) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return a.place - b.place
	})
	for i, w := range writes {
		switch {
		case i+1 < len(writes) && bytes.Equal(writes[i+1].key, w.key):
		case w.deletes:
			s.Check(to.Delete(w.key, nil))
		default:
			s.Check(to.Set(w.key, w.value, nil))
		}
	}
}
