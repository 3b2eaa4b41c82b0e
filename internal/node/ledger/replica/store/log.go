package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

func (s *Store) readState() (state core.State, err error) {
	voted, err := load(s.db, voteKey, &state.Vote)
	if err != nil {
		return state, err
	}
	state.Blank = !voted
	if _, err := load(s.db, baseKey, &state.Base); err != nil {
		return state, err
	}
	if _, err := load(s.db, progressKey, &state.Applied); err != nil {
		return state, err
	}
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(state.Base.Index + 1), UpperBound: progressKey})
	if err != nil {
		return state, err
	}
	defer iter.Close()
	state.Last = state.Base
	if iter.Last() {
		state.Last, err = entryPosition(iter.Key(), iter.Value())
	} else {
		err = iter.Error()
	}
	if applied := state.Applied.Index; err == nil && (applied < state.Base.Index || applied > state.Last.Index) {
		err = fmt.Errorf("%w: entry %d is applied, of a log from %v to %v", errCorrupt, applied, state.Base, state.Last)
	}
	return state, err
}

// Write carries out writes in order, with one fsync for all.
func (s *Store) Write(writes []core.Write) {
	size := 256
	for _, w := range writes {
		for _, e := range w.Entries {
			size += len(e.Data) + 32
		}
	}
	batch := s.db.NewBatchWithSize(size)
	defer batch.Close()
	for _, w := range writes {
		if w.Vote != nil {
			s.check(batch.Set(voteKey, encode(w.Vote), nil))
		}
		if len(w.Entries) > 0 {
			s.appendEntries(batch, w.Entries)
		}
		if w.Base != nil {
			s.check(batch.Set(baseKey, encode(w.Base), nil))
			s.check(batch.DeleteRange(entryKey(0), entryKey(w.Base.Index+1), nil))
			s.logStart.Store(w.Base.Index + 1)
		}
	}
	s.check(batch.Commit(pebble.Sync))
}

func (s *Store) appendEntries(batch *pebble.Batch, entries []*raftpb.Entry) {
	for _, e := range entries {
		key := entryKey(e.GetIndex())
		op := batch.SetDeferred(len(key), 8+len(e.Data))
		copy(op.Key, key)
		binary.BigEndian.PutUint64(op.Value, e.GetTerm())
		copy(op.Value[8:], e.Data)
		s.check(op.Finish())
	}
	last := entries[len(entries)-1].GetIndex()
	if last < s.last {
		s.check(batch.DeleteRange(entryKey(last+1), entryKey(s.last+1), nil))
	}
	s.last = last
}

// Entries implements core.LogReader.
func (s *Store) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(lo), UpperBound: entryKey(hi)})
	s.check(err)
	defer iter.Close()
	var entries []*raftpb.Entry
	var size uint64
	iter.First()
	for index := lo; index < hi; index++ {
		s.check(iter.Error())
		if !iter.Valid() || !bytes.Equal(iter.Key(), entryKey(index)) {
			s.check(fmt.Errorf("%w: log entry %d is missing", errCorrupt, index))
		}
		at, err := entryPosition(iter.Key(), iter.Value())
		s.check(err)
		data := iter.Value()[8:]
		if size += uint64(len(data)); index > lo && size > maxBytes {
			break
		}
		entries = append(entries, &raftpb.Entry{Term: &at.Term, Index: &at.Index, Data: bytes.Clone(data)})
		iter.Next()
	}
	return entries, nil
}
