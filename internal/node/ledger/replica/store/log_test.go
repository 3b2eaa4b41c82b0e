package store

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

func TestCompactionsLeaveNoEntryAndDoNotSlowReads(t *testing.T) {
	const compactions = 400
	s, _ := mustOpen(t, config(vfs.NewMem(), "a"))
	defer s.Close()
	s.Write([]core.Write{{Entries: entries(1, 1, compactions+1)}})
	for index := range uint64(compactions + 1) {
		base := &core.Position{Term: 1, Index: index}
		s.Write([]core.Write{{Base: base}, {Base: base}}) // an idle log's base stands still
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(0), UpperBound: entryKey(compactions + 2)})
	if err != nil {
		t.Fatal(err)
	}
	defer iter.Close()
	if !iter.First() || string(iter.Key()) != string(entryKey(compactions+1)) {
		t.Errorf("the log begins at %x", iter.Key())
	}
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 1<<20 {
		t.Errorf("one read took %d bytes of memory", used)
	}
}
