package state

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// endedFor returns [rules.Entry.Ended].
func endedFor(db pebble.Reader, command *rulespb.Command) (*api.Job, error) {
	id, needed := rules.EndedOf(command)
	if !needed {
		return nil, nil
	}
	job, err := getMessage[api.Job](db, jobs.at(id))
	if job == nil {
		return nil, err
	}
	released, err := getMessage[api.Job](db, releases.at(id))
	job.Unlocked = released.GetUnlocked()
	return job, err
}

// nextReader returns the first step but step 0 that reads a stored job, or else 0. Each such step
// begins a group, so that what it reads does not depend on how the entries were grouped.
func nextReader(steps []step) int {
	return 1 + slices.IndexFunc(steps[1:], func(s step) bool {
		_, needed := rules.EndedOf(s.Command)
		return needed
	})
}

// checkOnEnded is [State.Check] for a command that needs a stored job. The disk lags behind the rules' time, and
// a release that was made just in time must not be refused as late. So the time is taken first.
func (s *State) checkOnEnded(ctx context.Context, command *rulespb.Command, now time.Time) (*api.Outcome, error) {
	s.mu.RLock()
	applied, visible := s.time, s.visible
	s.mu.RUnlock()
	select {
	case <-visible:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ended, err := read(s, func(db pebble.Reader) (*api.Job, error) { return endedFor(db, command) })
	if err != nil {
		return nil, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.checkAtEither(command, rules.Stored{Ended: ended}, now, applied)
}

// ReleaseLeaves returns the leaf of a job's Unlocked, or none.
func (s *State) ReleaseLeaves(job uint64) ([]uint64, error) {
	released, err := read(s, func(db pebble.Reader) (*api.Job, error) { return getMessage[api.Job](db, releases.at(job)) })
	return released.GetLeaves(), err
}

// keepLock holds on to what opens a job's result, unless that has been released.
func (w *writer) keepLock(record *api.Job) {
	released, err := get(w.tx, releases.at(record.Id))
	if w.fail(err); released != nil {
		return
	}
	w.set(keptLocks.at(record.Id), nil)
	for _, hash := range rules.LockBlobs(record) {
		w.keepBlob(hash)
	}
}

// dropLock undoes any keepLock.
func (w *writer) dropLock(id uint64) {
	kept, err := get(w.tx, keptLocks.at(id))
	if w.fail(err); kept == nil {
		return
	}
	w.delete(keptLocks.at(id))
	record, err := storedJob(w.tx, id)
	w.fail(err)
	for _, hash := range rules.LockBlobs(record) {
		w.releaseBlob(hash)
	}
}

// HasDealings reports whether a job's dealings are still kept.
func (s *State) HasDealings(record *api.Job) (bool, error) {
	if !s.Expired(record) {
		return true, nil
	}
	released, err := s.ReleaseLeaves(record.Id)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(released) == 0 && s.rules.KeepsLock(record), err // keptLocks may lag behind the rules' time
}
