package state

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// retention drops a job's dealings, anchors, share proofs, epoch keys and registry once
// it has been final for the period. Its record, key, total and leaves stay, and so does
// what opens a locked result, until that is released.
//
// Jobs become final in the order of ledger time, so one cursor into finalJobs
// separates those that have expired from the rest.
type retention struct {
	period time.Duration
	// Nothing expires before quietUntil, so the disk need not be asked.
	quietUntil time.Time
}

// expire drops all that is due at now, after the changes up to now are saved. It reports whether anything was.
func (r *retention) expire(w *writer, now time.Time, keepsLock func(*api.Job) bool) bool {
	if now.Before(r.quietUntil) {
		return false
	}
	cursor := w.firstRetained()
	// A job that has yet to become final will be stamped with a whole millisecond.
	r.quietUntil = now.Truncate(time.Millisecond).Add(r.period)
	var due []uint64
	w.fail(scan(w.tx, cursor, finalJobs.end(), func(key, value []byte) error {
		if expiry := time.UnixMilli(int64(lastNumber(value))).Add(r.period); now.Before(expiry) {
			r.quietUntil = expiry
			return errStop
		}
		due = append(due, lastNumber(key))
		cursor = append(slices.Clone(key), 0)
		return nil
	}))
	if len(due) > 0 {
		w.set(retained.at(), cursor)
	}
	for _, id := range due {
		w.dropBulk(id, keepsLock)
	}
	return len(due) > 0
}

func (s *State) hasOutlived(record *api.Job, now time.Time) bool {
	return record.GetFinal() != nil && !now.Before(time.UnixMilli(record.Final.TimeMs).Add(s.genesis.Retention()))
}

// firstRetained returns the key of finalJobs from which none has expired.
func firstRetained(db pebble.Reader) ([]byte, error) {
	cursor, err := get(db, retained.at())
	if cursor == nil {
		cursor = finalJobs.at()
	}
	return cursor, err
}

func (w *writer) firstRetained() []byte {
	cursor, err := firstRetained(w.tx)
	w.fail(err)
	return cursor
}

func (w *writer) dropBulk(id uint64, keepsLock func(*api.Job) bool) {
	record, err := storedJob(w.tx, id)
	if err != nil {
		w.fail(err)
		return
	}
	w.deleteSerials(serialMap{serials, id})
	w.deleteSerials(serialMap{revocations, id})
	if keepsLock(record) {
		w.keepLock(record)
	}
	for _, hash := range w.withoutCarried(record, rules.Blobs(record)) {
		w.releaseBlob(hash)
	}
	if hash := record.Requested.RegistryHash; w.refer(hash, -1) == 0 {
		w.delete(registry.key(hash))
	}
}

// refer changes the count of references to a hash, and returns the new count.
func (w *writer) refer(hash []byte, change int64) int64 {
	stored, _, err := getNumber(w.tx, references.key(hash))
	w.fail(err)
	count := max(0, int64(stored)+change)
	w.setNumber(references.key(hash), uint64(count))
	return count
}

func (w *writer) keepBlob(hash [32]byte) {
	w.refer(hash[:], +1)
	w.fail(w.tx.KeepBlob(hash))
}

func (w *writer) releaseBlob(hash [32]byte) {
	w.refer(hash[:], -1)
	w.fail(w.tx.ReleaseBlob(hash))
}

// Expired reports whether a job's bulky data has been dropped.
func (s *State) Expired(record *api.Job) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.hasOutlived(record, s.time)
}
