package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Saved is the latest of each record that [Changes] has listed. Order does not matter.
type Saved struct {
	Counters   *rulespb.Counters // nil in a new network
	Amended    *rulespb.Amended  // nil until the settings change
	Accounts   []Account         // empty ones may be left out
	Operators  []*api.Operator   // those that have left may be left out
	Jobs       []Record          // the open ones
	Answers    []*rulespb.Answer
	Unreleased []*rulespb.Unreleased
	Rolls      []Roll // the standing ones, and those of open jobs
	Runs       []*rulespb.Runs
	Past       *rulespb.Past
	// SealedContests are those that have voters.
	SealedContests []*rulespb.SealedContest
	// Registries must include those of the jobs that are drawing.
	Registries []Registry
}

// Restore returns the state that was saved. With nothing saved that is a new
// network's, whose first changes include the accounts of the genesis. Its era is
// the one that was saved, whichever g is in.
func Restore(g *genesis.Genesis, saved Saved) (*State, error) {
	g = g.Origin()
	network, err := records.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	s := &State{
		genesis:   g,
		network:   network,
		edition:   max(firstEdition, g.Edition),
		settings:  g.Settings,
		accounts:  make(map[key]uint64),
		operators: make(map[key]*api.Operator),
		answers:   newAnswers(),
		open:      make(map[uint64]*openJob),
		agenda:    newAgenda(),
		drawing:   make(map[uint64]*openJob),
		closing:   make(map[uint64]*openJob),
		losing:    make(map[uint64]*openJob),
		served:    make(map[key]map[uint64]*openJob),
		rolls:     rolls{byID: make(map[uint64]*roll)},
		runs:      newRuns(saved.Runs),
		past:      saved.Past,
		roster:    roster{idleLeavers: make(map[key]struct{})},
	}
	if saved.Counters == nil {
		for _, account := range g.Accounts {
			s.credit(account.Key, account.Balance)
		}
		s.changed.counters = true
		return s, s.Halted()
	}

	s.jobCount, s.leafCount, s.burnt = saved.Counters.Jobs, saved.Counters.Leaves, saved.Counters.Burnt
	s.edition, s.bookings, s.amended = saved.Counters.Edition, saved.Counters.Bookings, saved.Amended
	s.secondEditionMs, s.trailingBundles = saved.Counters.SecondEditionMs, saved.Counters.Bundles
	s.jobsBeforeFourth, s.fourthEditionMs = saved.Counters.JobsBeforeFourth, saved.Counters.FourthEditionMs
	s.fifthEditionLeaf, s.fifthEditionMs = saved.Counters.FifthEditionLeaf, saved.Counters.FifthEditionMs
	if err := s.Halted(); err != nil {
		return nil, err
	}
	if s.amended != nil {
		if s.settings, err = genesis.ParseSettings(s.amended.Settings); err != nil {
			return nil, err
		}
	}
	if charter := s.amended.GetCharter(); charter != nil {
		if s.genesis, err = g.Under(charter); err != nil {
			return nil, err
		}
	}
	s.roster.lossMs = s.LossMs()
	for _, account := range saved.Accounts {
		if account.Balance > 0 {
			s.accounts[account.Key] = account.Balance
		}
	}
	for _, op := range saved.Operators {
		if !op.Left {
			s.putOperator(op)
		}
	}
	for _, answer := range saved.Answers {
		s.answers.add(answer)
	}
	s.unreleased = slices.SortedFunc(slices.Values(saved.Unreleased), func(a, b *rulespb.Unreleased) int { return cmp.Compare(a.ExpiresMs, b.ExpiresMs) })
	for _, r := range saved.Rolls {
		if added := s.rolls.add(r.Record); !r.Record.Closed {
			s.rolls.raise(added, r.Generations)
			maps.Copy(added.raisedAt, r.RaisedAt)
		}
	}
	if err := s.restoreSealedContests(saved.SealedContests); err != nil {
		return nil, err
	}
	if err := s.restoreJobs(saved); err != nil {
		return nil, err
	}
	s.changed = changeSet{}
	return s, nil
}

func (s *State) restoreJobs(saved Saved) error {
	parsed := make(map[hash]*records.Registry)
	for _, record := range saved.Jobs {
		j, err := s.restoreJob(record)
		if err == nil && j.record.Stage == api.Stage_STAGE_DRAWING {
			j.registry, err = restoreRegistry(hash(j.record.Requested.RegistryHash), saved.Registries, parsed)
		}
		if err != nil {
			return fmt.Errorf("job: cannot restore job %d: %w", record.Job.GetId(), err)
		}
		s.admit(j)
	}
	for _, loss := range saved.Counters.Losses {
		j, ok := s.open[loss.Job]
		if !ok {
			return fmt.Errorf("job: job %d is open, but was not saved", loss.Job)
		}
		s.lose(j, loss.Ms)
	}
	return nil
}

func (s *State) restoreJob(record Record) (*openJob, error) {
	stage := record.Job.GetStage()
	if stage.Final() {
		return nil, fmt.Errorf("it is %s", stage.Name())
	}
	params, err := records.ParamsOf(s.network.Profile, record.Job.GetId(), record.Job.Spec())
	if err != nil {
		return nil, err
	}
	j := &openJob{record: record.Job, params: params}
	if params.Version == bfv.V3 && !s.rolls.join(j) {
		return nil, fmt.Errorf("its roll, %d, was not saved", j.record.RollID())
	}
	if closed := j.record.Closed; j.record.Boxed() && closed != nil && closed.TotalHash == nil {
		j.total = record.Sum
	}
	if len(j.record.Dealings) > 0 {
		if _, err := bfv.ParseKey(params.Profile, record.Key); err != nil {
			return nil, err
		}
		j.key = record.Key
	}
	if j.record.Turnout.GetBatches() > 0 {
		if j.sum, err = bfv.ParseCiphertext(params.Profile, params.Slots, record.Sum); err != nil {
			return nil, err
		}
	}
	if revoked := j.record.Roll.GetRevoked(); revoked > 0 && params.Version == bfv.V2 {
		j.revoked = newSerialSet(j.record.Spec().MaxVoters)
		copy(j.revoked, record.Revoked)
		if marked := j.revoked.count(); marked != revoked {
			return nil, fmt.Errorf("it has %d serials for %d revocations", marked, revoked)
		}
	}
	switch stage {
	case api.Stage_STAGE_VOTING:
		err = j.restoreVoters(record)
	case api.Stage_STAGE_PUBLISHING:
		j.counts, err = records.Tally(params, j.record.Closed, j.record.Shares)
	}
	return j, err
}

func (j *openJob) restoreVoters(record Record) error {
	if j.params.Version == bfv.V2 {
		j.serials = newSerialSet(j.record.Spec().MaxVoters)
		copy(j.serials, record.Serials)
	}
	if j.record.Sealed != nil {
		return nil
	}
	voters, rows := j.serials.count(), uint64(0)
	if j.record.Boxed() {
		j.awaitRows()
	}
	if j.record.Turnout.GetRows() > 0 && record.Rows != nil {
		for row := range record.Rows {
			j.turns.Add(row.Serial, row.Turn)
			if rows++; row.Turn == 0 {
				j.census.AddVoter(row.Cell)
				voters++
			}
		}
	}
	if turnout := j.record.Turnout; voters != turnout.GetBallots() || rows != turnout.GetRows() {
		return fmt.Errorf("it has %d serials for %d ballots, and %d rows for %d", voters, turnout.GetBallots(), rows, turnout.GetRows())
	}
	return nil
}

// restoreRegistry parses each registry once, however many jobs name it.
func restoreRegistry(name hash, saved []Registry, parsed map[hash]*records.Registry) (*records.Registry, error) {
	if registry, ok := parsed[name]; ok {
		return registry, nil
	}
	at := slices.IndexFunc(saved, func(r Registry) bool { return r.Hash == name })
	if at < 0 {
		return nil, fmt.Errorf("its registry %x was not saved", name)
	}
	registry, err := records.ParseRegistry(name[:], saved[at].Data)
	parsed[name] = registry
	return registry, err
}
