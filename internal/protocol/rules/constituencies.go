package rules

// A voter number counts once in each poll, but its registrar can sign it a pass of each group. So from edition 6 a contest
// takes no first ballot from a pass that is shut out of another contest in which its number has voted, if the two were open
// together. Each of a voter's passes then admits them to all that they have voted in, so the last explains every vote.
//
// A pass that was made after that other contest's end is exempt, since members may move between elections, unless both
// requests name one election. An older one stays refused, as its proof says.
// So a sealed contest's voters are kept for as long as one that it overlapped takes rows.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// maxSealedContests bounds, beside a roll's open polls, how many contests a row is held against.
const maxSealedContests = 4 * maxJobsOfARoll

// A sealedContest never changes. Its record gets its voters only when it is stored.
type sealedContest struct {
	record *rulespb.SealedContest
	voters intake.Turns
}

func (j *openJob) isUnsealedContest() bool {
	return j.record.Sealed == nil && j.record.Spec().Electorate != nil
}

// hasVotedElsewhere is asked of a first ballot that the job would otherwise admit.
func (s *State) hasVotedElsewhere(j *openJob, row *api.Row) bool {
	if s.edition < SixthEdition || j.record.Spec().Electorate == nil {
		return false
	}
	r := j.roll
	bars := func(limits []*api.Electorate_Limit, endedMs int64, lastRevision uint64, election uint32) bool {
		isExempt := r.raisedAt[row.Serial] > lastRevision && (election == 0 || election != j.record.Roll.Election)
		return j.record.Requested.TimeMs <= endedMs && !isExempt && !records.MeetsLimits(limits, r.record.Breakdowns, row.Cell)
	}
	return slices.ContainsFunc(r.jobs, func(other *openJob) bool {
		its := other.record
		return its.Spec().Electorate != nil && other.turns.Has(row.Serial, 0) && bars(its.Spec().Electorate.Limits, its.ClosesMs(), its.Roll.Revision, its.Roll.Election)
	}) || slices.ContainsFunc(r.sealed, func(c *sealedContest) bool {
		return c.voters.Has(row.Serial, 0) && bars(c.record.Limits, c.record.EndedMs, c.record.RollRevision, c.record.Election)
	})
}

// keepVoters is called as a job is sealed, while it still has its turns.
func (s *State) keepVoters(j *openJob) {
	record := j.record
	if s.edition < SixthEdition || record.Spec().Electorate == nil || record.Turnout.Ballots == 0 {
		return
	}
	c := &sealedContest{voters: j.turns, record: &rulespb.SealedContest{
		Job: record.Id, Roll: record.RollID(), Limits: record.Spec().Electorate.Limits,
		EndedMs: min(record.ClosesMs(), s.step.now), RollRevision: record.Roll.Revision, Election: record.Roll.Election,
	}}
	j.roll.sealed = append(j.roll.sealed, c)
	s.changed.markSealedContest(record.Id, c)
}

// forgetVoters drops the sealed contests that can bar nobody. It is called whenever a job has ceased to take rows.
func (s *State) forgetVoters(r *roll) {
	if r == nil || len(r.sealed) == 0 {
		return
	}
	oldest := int64(math.MaxInt64)
	for _, j := range r.jobs {
		if j.isUnsealedContest() {
			oldest = min(oldest, j.record.Requested.TimeMs)
		}
	}
	r.sealed = slices.DeleteFunc(r.sealed, func(c *sealedContest) bool {
		if c.record.EndedMs < oldest {
			s.changed.markSealedContest(c.record.Job, nil)
		}
		return c.record.EndedMs < oldest
	})
}

// checkRoomForContest refuses another contest while one of a roll has outlasted too many.
func (r *roll) checkRoomForContest(spec *api.JobSpec) error {
	if spec.Electorate == nil || len(r.sealed) < maxSealedContests {
		return nil
	}
	return api.Refuse(api.Reason_REASON_NETWORK_FULL, "a contest of roll %d has outlasted %d others, which is the limit; wait for its close", r.record.Id, maxSealedContests)
}

// markSealedContest takes nil for one that is forgotten.
func (c *changeSet) markSealedContest(id uint64, contest *sealedContest) {
	if c.sealedContests == nil {
		c.sealedContests = make(map[uint64]*sealedContest)
	}
	c.sealedContests[id] = contest
}

func (c *changeSet) takeSealedContests() (stored []*rulespb.SealedContest) {
	for _, id := range slices.Sorted(maps.Keys(c.sealedContests)) {
		record := &rulespb.SealedContest{Job: id}
		if contest := c.sealedContests[id]; contest != nil {
			record = proto.CloneOf(contest.record)
			record.Voters = contest.voters.EncodeFirst()
		}
		stored = append(stored, record)
	}
	return stored
}

func (s *State) restoreSealedContests(saved []*rulespb.SealedContest) error {
	for _, record := range saved {
		voters, err := intake.ParseFirstTurns(record.Voters)
		r := s.rolls.byID[record.Roll]
		if err != nil || r == nil {
			return fmt.Errorf("job: cannot restore the voters of contest %d: %w", record.Job, cmp.Or(err, errors.New("its roll was not saved")))
		}
		record = proto.CloneOf(record)
		record.Voters = nil
		r.sealed = append(r.sealed, &sealedContest{record, voters})
	}
	return nil
}
