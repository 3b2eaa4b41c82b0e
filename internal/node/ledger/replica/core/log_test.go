package core

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestCompactedEntriesLeaveMemory(t *testing.T) {
	l := newLog(Config{}, State{}) // with no disk to read
	for index := range uint64(10) {
		l.append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1)}})
	}
	l.base = Position{Term: 1, Index: 6}
	l.evict(1<<20, 11)
	if entries, err := l.Entries(7, 11, 1<<20); len(entries) != 4 || l.cacheBytes != 4*entryOverhead {
		t.Errorf("%d bytes are cached, and the last 4 entries come as %d: %v", l.cacheBytes, len(entries), err)
	}
}
