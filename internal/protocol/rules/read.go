package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// NextDeadline returns the time of the earliest deadline, or zero if no job is open. Seals that are left over are due as soon as they may be.
func (s *State) NextDeadline() time.Time {
	first := s.agenda.first()
	if first == nil {
		return time.Time{}
	}
	if s.sealsLeft {
		return time.UnixMilli(min(first.record.DeadlineMs, max(s.step.now+1, s.past.GetSealsDueMs())))
	}
	return time.UnixMilli(first.record.DeadlineMs)
}

// Job returns an open job, or nil.
func (s *State) Job(id uint64) *api.Job {
	if j, ok := s.open[id]; ok {
		return j.record
	}
	return nil
}

// Find is Job with the rules' own error: NotFound, or an [*ArchivedError].
func (s *State) Find(id uint64) (*api.Job, error) {
	j, err := s.find(id)
	if err != nil {
		return nil, err
	}
	return j.record, nil
}

// Record returns an open job with all of its parts, freshly encoded.
func (s *State) Record(id uint64) (Record, bool) {
	j, ok := s.open[id]
	if !ok {
		return Record{}, false
	}
	return j.export(parts{key: true, ballots: true, revoked: true}), true
}

// Roll returns a standing roll, or that of an open job, or nil.
func (s *State) Roll(id uint64) *api.VoterRoll {
	if r, ok := s.rolls.byID[id]; ok {
		return r.record
	}
	return nil
}

// OpenJobs returns the open jobs, oldest first.
func (s *State) OpenJobs() []*api.Job { return oldestFirst(s.open) }

// AwaitingBeacon returns the jobs that can still be drawn, oldest first.
func (s *State) AwaitingBeacon() []*api.Job {
	return slices.DeleteFunc(oldestFirst(s.drawing), func(job *api.Job) bool { return s.tooLateToDraw(s.drawing[job.Id]) })
}

func oldestFirst(jobs map[uint64]*openJob) []*api.Job {
	var records []*api.Job
	for _, id := range slices.Sorted(maps.Keys(jobs)) {
		records = append(records, jobs[id].record)
	}
	return records
}

// Balance returns what an account holds.
func (s *State) Balance(account []byte) uint64 {
	if !isKey(account) {
		return 0
	}
	return s.accounts[key(account)]
}

// Operator returns an operator, or nil. One that has left is forgotten at the next TakeChanges.
func (s *State) Operator(identity []byte) *api.Operator {
	if !isKey(identity) {
		return nil
	}
	return s.operators[key(identity)]
}

// Operators returns every operator that has not left, in no order.
func (s *State) Operators() []*api.Operator {
	operators := make([]*api.Operator, 0, s.roster.count)
	for _, op := range s.operators {
		if !op.Left {
			operators = append(operators, op)
		}
	}
	return operators
}

// Stats are the sizes of things.
type Stats struct {
	Jobs, Leaves, Burnt                uint64
	OpenJobs, Operators, OperatorsAway int
	// Accounts counts those that hold money.
	Accounts int
	// Settings is their number.
	Settings uint64
	Edition  uint32
	// FifthEditionLeaf is the place in the log of the leaf that began it, if one did.
	FifthEditionLeaf uint64
	// LineRoom is how many more requests with no draw window that edition would take.
	LineRoom int
}

// Stats counts without looking at any record.
func (s *State) Stats() Stats {
	return Stats{
		Jobs:          s.jobCount,
		Leaves:        s.leafCount,
		Burnt:         s.burnt,
		OpenJobs:      len(s.open),
		Operators:     s.roster.count,
		OperatorsAway: s.roster.away,
		Accounts:      len(s.accounts),
		Settings:      s.amended.GetNumber(),
		Edition:       s.edition,

		FifthEditionLeaf: s.fifthEditionLeaf,
		LineRoom:         s.lineRoom(),
	}
}

func isKey(b []byte) bool  { return len(b) == len(key{}) }
func isHash(b []byte) bool { return len(b) == len(hash{}) }
