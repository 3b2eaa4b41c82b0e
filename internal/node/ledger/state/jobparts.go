package state

// The record of an open boxed job is stored in two parts, so that a ballot need not rewrite all of its 4 KB.
// Where it is cut goes by the record alone, and not by what has changed, which depends on how entries were grouped.

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// keepsTurnoutApart gives the same for a whole record as for its part in the table of jobs, and so does keepsCloseApart.
func keepsTurnoutApart(record *api.Job) bool { return record.Boxed() && !record.Stage.Final() }

// keepsCloseApart holds for a job that was requested from edition 6 on, between its key and its end.
// The table of jobs then has only what the key fixed for good, so the seal, the total and the shares leave that alone.
func keepsCloseApart(record *api.Job) bool {
	return keepsTurnoutApart(record) && record.Edition >= rules.SixthEdition && record.Keyed != nil
}

// partsToStore returns what goes in the tables of jobs and of turnouts. Either is nil if it is not to be written.
func partsToStore(record rules.Record) (lasting, changing *api.Job) {
	job := record.Job
	switch {
	case !keepsTurnoutApart(job):
		return job, nil
	case keepsCloseApart(job):
		if record.Key != nil { // the last dealing is among these changes
			lasting = &api.Job{Id: job.Id, Edition: job.Edition, Requested: job.Requested, Drawn: job.Drawn, Dealings: job.Dealings, Keyed: job.Keyed}
		}
		changing = rules.CopyOpen(job)
		changing.Requested, changing.Drawn, changing.Dealings, changing.Keyed = nil, nil, nil, nil
		return lasting, changing
	}
	changing = &api.Job{Revision: job.Revision, Turnout: job.Turnout}
	if record.RollWithTurnout {
		changing.Roll = job.Roll
	}
	if record.TurnoutOnly {
		return nil, changing
	}
	lasting = rules.CopyOpen(job)
	lasting.Revision, lasting.Turnout = 0, nil
	if record.RollWithTurnout {
		lasting.Roll = nil
	}
	return lasting, changing
}

// joinParts undoes partsToStore.
func joinParts(lasting, changing *api.Job) *api.Job {
	if keepsCloseApart(lasting) {
		changing.Requested, changing.Drawn, changing.Dealings, changing.Keyed = lasting.Requested, lasting.Drawn, lasting.Dealings, lasting.Keyed
		return changing
	}
	lasting.Revision, lasting.Turnout, lasting.Roll = changing.Revision, changing.Turnout, cmp.Or(changing.Roll, lasting.Roll)
	return lasting
}

// getJob returns a job's whole record, or nil.
func getJob(db pebble.Reader, id uint64) (*api.Job, error) {
	record, err := getMessage[api.Job](db, jobs.at(id))
	if err != nil || !keepsTurnoutApart(record) {
		return record, err
	}
	changing, err := getMessage[api.Job](db, turnouts.at(id))
	if err != nil {
		return nil, err
	} else if changing != nil {
		return joinParts(record, changing), nil
	}
	// It has become final between the two reads.
	if record, err = getMessage[api.Job](db, jobs.at(id)); keepsTurnoutApart(record) {
		err = fmt.Errorf("%w: the turnout of job %d is missing", replica.ErrCorrupt, id)
	}
	return record, err
}
