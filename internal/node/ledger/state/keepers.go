package state

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// saveKeepers must follow the saving of jobs. The rules log custody only of a job
// that is final, so its record is the same however the entries were grouped.
func (w *writer) saveKeepers(results []rules.Result) {
	for _, result := range results {
		for _, event := range result.Events {
			if custody := event.GetCustody(); custody != nil {
				w.saveCustody(custody)
			}
			if op := event.GetOperator(); op.GetLeft() && result.Edition >= rules.SecondEdition {
				w.saveDeparture(op.Identity)
			}
		}
	}
}

func (w *writer) saveCustody(custody *api.Custody) {
	after, err := keepersAfter(w.tx, custody)
	if err != nil {
		// A leaf that lost a race, or that no honest replica proposed, changes nothing.
		if api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
			w.fail(err)
		}
		return
	}
	w.set(keepers.at(custody.Job), w.encode(&api.GetJobResponse{Keepers: after}))
	w.set(byKeeper.key(custody.Keeper, custody.Job), nil)
}

// saveDeparture takes back the word of a keeper that has left, since it may now delete its pieces.
func (w *writer) saveDeparture(operator []byte) {
	var entrusted []uint64
	from, to := jobIndexRange(&api.ListJobsRequest{Operator: operator, Entrusted: true})
	w.fail(scan(w.tx, from, to, func(key, _ []byte) error {
		entrusted = append(entrusted, lastNumber(key))
		return nil
	}))
	for _, job := range entrusted {
		before, err := storedKeepers(w.tx, job)
		w.fail(err)
		w.set(keepers.at(job), w.encode(&api.GetJobResponse{Keepers: before.AfterLeaving(operator)}))
	}
}

func keepersAfter(db pebble.Reader, custody *api.Custody) (records.Keepers, error) {
	job, err := getMessage[api.Job](db, jobs.at(custody.Job))
	if err != nil {
		return nil, err
	}
	before, err := storedKeepers(db, custody.Job)
	if err != nil {
		return nil, err
	}
	return before.After(job, custody)
}

func storedKeepers(db pebble.Reader, job uint64) (records.Keepers, error) {
	stored, err := getMessage[api.GetJobResponse](db, keepers.at(job))
	return stored.GetKeepers(), err
}

// Keepers returns who has been entrusted with a job's ballots.
func (s *State) Keepers(job uint64) (records.Keepers, error) {
	return read(s, func(db pebble.Reader) (records.Keepers, error) { return storedKeepers(db, job) })
}

// checkCustody keeps out of the log what would change no job's keepers.
func (s *State) checkCustody(custody *api.Custody) error {
	_, err := read(s, func(db pebble.Reader) (records.Keepers, error) { return keepersAfter(db, custody) })
	return err
}
