package state

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
)

// dropBatch is how many bundles are dropped in one write.
const dropBatch = 4096

// A Horizon is the oldest job that has not outlived the retention, or else the latest, and the leaf of its request.
// Every bundle before that leaf is of earlier jobs alone, so it may be dropped. The horizon
// is zero at first, and moves only while the settings say that history is dropped.
type Horizon struct{ Job, Leaf uint64 }

func decodeHorizon(data []byte) Horizon {
	if len(data) == 0 {
		return Horizon{}
	}
	return Horizon{lastNumber(data[:8]), lastNumber(data)}
}

func loadHorizon(db pebble.Reader) (Horizon, error) {
	stored, err := get(db, horizon.at())
	return decodeHorizon(stored), err
}

// moveHorizon follows the saving of some entries, and comes before they are summarised.
func (s *State) moveHorizon(w *writer, now time.Time, someExpired bool) {
	stats, at := s.rules.Stats(), s.next.Horizon
	if !s.rules.Settings().DropHistory || !(someExpired || stats.Jobs != s.next.Jobs || stats.Settings != s.next.Settings) {
		return
	}
	holder, err := getJob(w.tx, at.Job)
	if w.fail(err); holder != nil && !s.hasOutlived(holder, now) {
		return
	}
	record, err := getJob(w.tx, w.oldestRetainedJob())
	if w.fail(err); record != nil && record.Id > at.Job {
		s.next.Horizon = Horizon{record.Id, record.Leaves[0]}
		w.set(horizon.at(), appendNumbers(nil, record.Id, record.Leaves[0]))
	}
}

// oldestRetainedJob returns the latest job if all have expired, and zero if there is none.
func (w *writer) oldestRetainedJob() (oldest uint64) {
	w.fail(scanBack(w.tx, jobs.at(), jobs.end(), func(key, _ []byte) error {
		oldest = lastNumber(key)
		return errStop
	}))
	w.fail(scan(w.tx, openJobs.at(), openJobs.end(), func(key, _ []byte) error {
		oldest = lastNumber(key)
		return errStop
	}))
	w.fail(scan(w.tx, w.firstRetained(), finalJobs.end(), func(key, _ []byte) error {
		oldest = min(oldest, lastNumber(key))
		return nil
	}))
	return oldest
}

// readRows is read for a job's rows. It looks at the horizon afterwards, since they may be dropped meanwhile.
func readRows[T any](s *State, job uint64, f func(db pebble.Reader) (T, error)) (T, error) {
	found, err := read(s, f)
	if job < s.Summary().Horizon.Job {
		var none T
		return none, api.Refuse(api.Reason_REASON_GONE, "job %d has outlived the retention, and the ledger no longer knows who voted in it", job)
	}
	return found, err
}

// Drop implements [replica.History]. It deletes the bundles below a head's horizon, with their rows and indexes.
// Their hashes stay, so every old proof still ties to the log.
func (History) Drop(ctx context.Context, db *pebble.DB, head []byte) error {
	below := horizonOf(head)
	for _, index := range []table{turnLeaves, bundleLeaves} {
		// A range that is deleted again and again would slow every read.
		err := scan(db, index.at(), index.at(below.Job), func(first, _ []byte) error {
			return cmp.Or(db.DeleteRange(first, index.at(below.Job), pebble.NoSync), errStop)
		})
		if err != nil {
			return err
		}
	}
	for from := uint64(0); from < below.Leaf; {
		var err error
		if from, err = dropBundles(db, from, below.Leaf); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

// dropBundles deletes the first few that are left between two leaves, and returns how far it came.
func dropBundles(db *pebble.DB, from, to uint64) (uint64, error) {
	batch := db.NewBatch()
	defer batch.Close()
	err := scan(db, leafRows.at(from), leafRows.at(to), func(key, _ []byte) error {
		if batch.Count() == dropBatch {
			to = lastNumber(key)
			return errStop
		}
		return batch.Delete(table(merklelog.LeafPrefix).at(lastNumber(key)), nil)
	})
	if err != nil || batch.Empty() {
		return to, err
	}
	return to, errors.Join(batch.DeleteRange(leafRows.at(from), leafRows.at(to), nil), batch.Commit(pebble.NoSync))
}
