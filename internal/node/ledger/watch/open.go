package watch

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// Lead is how long before its close a job is sure to count as busy.
const Lead = time.Minute

// BriefWindow is the least decryption window that is not brief.
const BriefWindow = time.Minute

// openJobs has the open jobs, with the indexes that spare a replica any pass over them all.
// Nearly all are idle: they have their keys, and close in hours or days.
type openJobs struct {
	byID map[uint64]Update
	// busy has those that are not voting, or close by horizonMs.
	busy      map[uint64]*api.Job
	horizonMs int64
	// brief has those whose decryption window is, however far off their close.
	brief map[uint64]bool
	// dealing has those that await their dealings, by shard.
	dealing index[uint32, *api.Job]
	// unsummed has the time of the seal of each job that awaits its total.
	unsummed map[uint64]int64

	byMember, byGateway index[string, uint64]
	// moved is byMember for the jobs whose close has been moved.
	moved index[string, uint64]
	// byRoll has only those of standing rolls.
	byRoll index[uint64, uint64]
}

func newOpenJobs() openJobs {
	return openJobs{
		byID: map[uint64]Update{}, busy: map[uint64]*api.Job{}, dealing: index[uint32, *api.Job]{}, unsummed: map[uint64]int64{},
		byMember: index[string, uint64]{}, byGateway: index[string, uint64]{}, moved: index[string, uint64]{},
		byRoll: index[uint64, uint64]{}, brief: map[uint64]bool{},
	}
}

// put takes a job's latest record, which may be final.
func (o *openJobs) put(update Update) {
	job, before := update.Job, o.byID[update.Job.Id].Job
	o.byID[job.Id] = update
	delete(o.busy, job.Id)
	if o.dealing.remove(job.Requested.GetShard(), before); job.Stage == api.Stage_STAGE_KEYGEN {
		o.dealing.add(job.Requested.GetShard(), job)
	}
	if delete(o.unsummed, job.Id); job.Sealed != nil && job.Stage == api.Stage_STAGE_VOTING {
		o.unsummed[job.Id] = job.Sealed.TimeMs
	}
	note, noteRoll := index[string, uint64].add, index[uint64, uint64].add
	if job.Stage.Final() {
		delete(o.byID, job.Id)
		note, noteRoll = index[string, uint64].remove, index[uint64, uint64].remove
	} else {
		o.noteIfBusy(job)
	}
	if before.GetStage() == job.Stage && len(before.GetMoves()) == len(job.Moves) {
		return // as after nearly every entry
	}
	if delete(o.brief, job.Id); !job.Stage.Final() && job.Spec().GetDecryptWindowMs() < BriefWindow.Milliseconds() {
		o.brief[job.Id] = true
	}
	if before.GetDrawn() != nil && !job.Stage.Final() && len(before.Moves) == len(job.Moves) {
		return // the indexes below have it already
	}
	if roll := job.Spec().GetRoll(); roll != 0 {
		noteRoll(o.byRoll, roll, job.Id)
	}
	for _, gateway := range job.GetRequested().GetGateways() {
		note(o.byGateway, string(gateway.Key), job.Id)
	}
	for _, member := range job.GetDrawn().GetCommittee() {
		note(o.byMember, string(member.Operator), job.Id)
		if len(job.Moves) > 0 {
			note(o.moved, string(member.Operator), job.Id)
		}
	}
}

func (o *openJobs) noteIfBusy(job *api.Job) {
	if job.Stage != api.Stage_STAGE_VOTING || job.ClosesMs() <= o.horizonMs {
		o.busy[job.Id] = job
	}
}

// lookAhead keeps the horizon at least Lead away, with two passes in that time.
func (o *openJobs) lookAhead(now time.Time) {
	if now.Add(Lead).UnixMilli() <= o.horizonMs {
		return
	}
	o.horizonMs = now.Add(Lead + Lead/2).UnixMilli()
	for _, update := range o.byID {
		o.noteIfBusy(update.Job)
	}
}

// picked returns those that a filter picks, in no order.
func (o *openJobs) picked(filter Filter) map[uint64]Update {
	if filter.All() {
		return o.byID
	}
	picked := map[uint64]Update{}
	for id := range o.byMember[string(filter.Operator)] {
		picked[id] = o.byID[id]
	}
	for _, id := range filter.IDs {
		if update, open := o.byID[id]; open {
			picked[id] = update
		}
	}
	return picked
}

type set[V comparable] map[V]struct{}

// An index keeps no empty set.
type index[K, V comparable] map[K]set[V]

func (x index[K, V]) add(key K, v V) {
	if x[key] == nil {
		x[key] = set[V]{}
	}
	x[key][v] = struct{}{}
}

func (x index[K, V]) remove(key K, v V) {
	if delete(x[key], v); len(x[key]) == 0 {
		delete(x, key)
	}
}
