package store

// Telling a disk that hangs from one that is only slow.

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// slowestUsual leaves a write that has outlasted a word's life stalled for W, whatever the last one took.
const slowestUsual = intake.HeldLife - intake.W

// A pace times an appender's writes.
type pace struct {
	busySince atomic.Pointer[time.Time]
	// usual is in nanoseconds.
	usual atomic.Int64
}

// stalled returns how much longer the write that is under way has taken than the last one did.
func (p *pace) stalled() time.Duration {
	now := time.Now()
	return max(0, now.Sub(*cmp.Or(p.busySince.Load(), &now))-time.Duration(p.usual.Load()))
}

// timeWrite notes that a write begins. If that takes so long that no word for it is good, end goes
// on syncing until the disk is quicker. The box would otherwise seem well between two such writes.
func (a *appender) timeWrite() (end func()) {
	began := time.Now()
	a.busySince.Store(&began)
	return func() {
		took := time.Since(began)
		for took >= intake.HeldLife && a.file != nil && a.s.Err() == nil {
			again := time.Now()
			a.s.write(a.file.SyncData)
			took = time.Since(again)
		}
		a.usual.Store(int64(min(took, slowestUsual)))
		a.busySince.Store(nil)
	}
}

// Stalled returns by how much a write of gateways' ballots is overdue, going by the last one.
func (s *Store) Stalled() time.Duration { return s.stored.stalled() }

// KeepTime returns what keeping ballots or pieces may take at the disk's present pace: a write that is under way, and their own.
func (s *Store) KeepTime() time.Duration {
	return 2 * time.Duration(max(s.dealings.usual.Load(), s.stored.usual.Load(), s.shares.usual.Load()))
}

// LongestStall is [Store.Stalled] for all that a poll needs stored: its dealings, its ballots and its shares.
func (s *Store) LongestStall() time.Duration {
	return max(s.dealings.stalled(), s.stored.stalled(), s.shares.stalled())
}
