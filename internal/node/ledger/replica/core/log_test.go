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

// With more, the receiver would refuse it. With fewer, an outage's log would take too many round trips.
func TestAChunkHoldsAsManyEmptyEntriesAsTicks(t *testing.T) {
	const fit = 100
	l := newLog(Config{}, State{})
	for index := range uint64(3 * fit) {
		l.append([]*raftpb.Entry{{Term: new(index + 1), Index: new(index + 1)}})
	}
	if _, entries, err := l.offer(0, 0, fit*recordHeader); len(entries) != fit {
		t.Errorf("it holds %d, and not %d: %v", len(entries), fit, err)
	}
}
