package rules

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// maxStandingRolls bounds their memory. The charge is meant to grow unpayable first.
	maxStandingRolls = 1 << 17
	// maxJobsOfARoll bounds the work of one change, which shows in each open job's record.
	maxJobsOfARoll = 256
)

// A roll is a standing one, or that of an open job.
type roll struct {
	record      *api.VoterRoll    // replaced, never changed
	generations map[uint32]uint32 // by serial, of those that were raised
	raisedAt    map[uint32]uint64 // by serial, the revision that last raised each of those
	proxies     int               // how many of the generations are proxies'
	vacant      int               // and how many are vacant
	jobs        []*openJob
	sealed      []*sealedContest // in any order
}

// rolls has every roll that is in memory.
type rolls struct {
	byID                  map[uint64]*roll
	standing, generations int // how many
}

func (all *rolls) add(record *api.VoterRoll) *roll {
	r := &roll{record: record, generations: make(map[uint32]uint32), raisedAt: make(map[uint32]uint64)}
	all.byID[record.Id] = r
	if record.Standing && !record.Closed {
		all.standing++
	}
	return r
}

func (all *rolls) raise(r *roll, generations []*api.Generation) {
	all.generations -= len(r.generations)
	for _, g := range generations {
		if records.IsProxy(r.generations[g.Serial]) {
			r.proxies--
		}
		if records.IsVacant(r.generations[g.Serial]) {
			r.vacant--
		}
		if records.IsVacant(g.Generation) {
			r.vacant++
		}
		if r.generations[g.Serial] = g.Generation; records.IsProxy(g.Generation) {
			r.proxies++
		}
	}
	all.generations += len(r.generations)
}

// join gives a job of version 3 its roll, and reports whether there is one.
func (all *rolls) join(j *openJob) bool {
	if j.roll = all.byID[j.record.RollID()]; j.roll != nil {
		j.roll.jobs = append(j.roll.jobs, j)
	}
	return j.roll != nil
}

// leave is called when a job has become final.
func (all *rolls) leave(j *openJob) {
	switch r := j.roll; {
	case r == nil:
	case r.record.Standing:
		r.jobs = slices.DeleteFunc(r.jobs, func(other *openJob) bool { return other == j })
	default:
		all.generations -= len(r.generations)
		delete(all.byID, r.record.Id)
	}
}

// close ends a standing roll that has no open job.
func (all *rolls) close(r *roll) {
	all.standing--
	all.generations -= len(r.generations)
	clear(r.generations)
	clear(r.raisedAt)
	r.proxies, r.vacant = 0, 0
	r.record = proto.CloneOf(r.record)
	r.record.Closed = true
}

// summary is the roll as its jobs' records show it.
func (r *roll) summary(vacant uint32) *api.Roll {
	return &api.Roll{Size: r.record.Size, Revoked: r.record.Raised, Revision: r.record.Revision, Vacant: vacant}
}

func (s *State) planMakeRoll(payer []byte, wanted *api.MakeRoll) (plan, error) {
	if !isKey(wanted.GetRegistrar()) {
		return refuseForGood(api.Reason_REASON_MALFORMED, "the registrar is not an Ed25519 public key")
	}
	if err := records.CheckRoll(wanted.Size, wanted.ListDigest, wanted.Breakdowns); err != nil {
		return plan{}, Lasting(err)
	}
	if s.rolls.standing >= maxStandingRolls {
		return refuse(api.Reason_REASON_NETWORK_FULL, "the network has %d standing rolls, which is the limit", maxStandingRolls)
	}
	p := done(s.jobCount + 1)
	p.commit = func() error {
		s.jobCount++
		r := s.rolls.add(&api.VoterRoll{
			Id: s.jobCount, Registrar: wanted.Registrar, Size: wanted.Size, ListDigest: wanted.ListDigest, Breakdowns: wanted.Breakdowns,
			Standing: true, BeganEmpty: wanted.Size == 0,
		})
		s.changed.markRoll(r)
		p.outcome.Leaf = s.log(&api.Event{Kind: &api.Event_RollMade{RollMade: &api.RollMade{TimeMs: s.step.now, Roll: r.record}}})
		return nil
	}
	p.charge = price.NewRoll(s.settings, s.rolls.standing)
	return s.charging(p, payer, 0, "the roll")
}

// checkStandingRoll refuses a request that does not fit the standing roll that it names, if any.
// Package authority has checked that the request has the word of the registrar that it names.
func (s *State) checkStandingRoll(spec *api.JobSpec) error {
	r := s.rolls.byID[spec.Roll]
	switch {
	case spec.Roll == 0:
		return nil
	case r == nil || !r.record.Standing:
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no standing roll %d", spec.Roll)
	case !records.SameBreakdowns(spec.Breakdowns, r.record.Breakdowns):
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "the poll's breakdowns are not those of roll %d", spec.Roll)
	case len(r.jobs) >= maxJobsOfARoll:
		return api.Refuse(api.Reason_REASON_NETWORK_FULL, "roll %d has %d open polls, which is the limit", spec.Roll, maxJobsOfARoll)
	}
	err := cmp.Or(r.checkWriter(spec.Registrar, spec.RollRevision), r.checkRoomForContest(spec))
	if size := spec.Electorate.GetSize(); err == nil && size > r.record.Size {
		return errOverRoll(size, r)
	}
	return err
}

func (r *roll) checkWriter(registrar []byte, revision uint64) error {
	switch {
	case r.record.Closed:
		return api.Refuse(api.Reason_REASON_TOO_LATE, "roll %d was closed when the ledger was reset; make a new one, and send out new links", r.record.Id)
	case !bytes.Equal(registrar, r.record.Registrar):
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "roll %d has another registrar", r.record.Id)
	case revision != r.record.Revision:
		return api.Refuse(api.Reason_REASON_STALE, "roll %d is at revision %d, not %d", r.record.Id, r.record.Revision, revision)
	}
	return nil
}

func (s *State) planChangeRoll(payer []byte, change *api.ChangeRoll, now int64) (plan, error) {
	if err := checkChange(change); err != nil {
		return plan{}, Lasting(err)
	}
	r := s.rolls.byID[change.Roll]
	switch {
	case s.checkNotLost(change.Roll) != nil:
		return plan{}, s.checkNotLost(change.Roll)
	case r == nil && change.Roll != 0 && change.Roll <= s.jobCount && s.open[change.Roll] == nil:
		return refuse(api.Reason_REASON_TOO_LATE, "job %d has ended, and its roll with it", change.Roll)
	case r == nil:
		return refuse(api.Reason_REASON_NOT_FOUND, "there is no roll %d", change.Roll)
	}
	if err := r.checkChange(change, now); err != nil {
		return plan{}, err
	}
	units := uint32(max(len(change.Generations), 1))
	prepaid := min(units, r.record.Prepaid)
	p := done(change.Roll)
	p.commit = func() error {
		p.outcome.Leaf = s.changeRoll(r, change, prepaid)
		return nil
	}
	if units == prepaid {
		return p, nil
	}
	p.charge = price.Generations(s.settings, units-prepaid, s.rolls.generations)
	return s.charging(p, payer, 0, "the change to the roll")
}

// checkChange refuses a change that no roll could take.
func checkChange(change *api.ChangeRoll) error {
	if len(change.GetGenerations()) > records.MaxGenerations || len(change.GetUnlessVotedIn()) > maxJobsOfARoll {
		return api.Refuse(api.Reason_REASON_MALFORMED, "a change raises at most %d generations, and names at most %d jobs", records.MaxGenerations, maxJobsOfARoll)
	}
	if change.GetProxiesEndMs() < 0 {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the end of the proxies is before 1970")
	}
	for i, g := range change.GetGenerations() {
		if i > 0 && g.GetSerial() <= change.Generations[i-1].GetSerial() {
			return api.Refuse(api.Reason_REASON_MALFORMED, "the generations are not by rising serial")
		}
	}
	return records.CheckRoll(change.GetSize(), change.GetListDigest(), nil)
}

func (r *roll) checkChange(change *api.ChangeRoll, now int64) error {
	if err := r.checkWriter(change.Registrar, change.Follows); err != nil {
		return err
	}
	if change.Size != 0 && change.Size < r.record.Size {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, "roll %d has %d voter numbers, and never has fewer", change.Roll, r.record.Size)
	}
	for _, g := range change.Generations {
		if last := r.generations[g.Serial]; g.Generation <= last || g.Serial >= records.MaxRollSize {
			return api.Refuse(api.Reason_REASON_INVALID_JOB, "voter %d of roll %d cannot go from generation %d to %d", g.Serial, change.Roll, last, g.Generation)
		}
	}
	// A pass that has been refused for good must never count after all.
	if end := r.record.ProxiesEndMs; change.ProxiesEndMs != 0 && r.proxies > 0 && records.HaveProxiesEnded(end, now) {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "the proxies of roll %d ended at %s; withdraw them all before you give any more", change.Roll, clock(end))
	}
	named := change.UnlessVotedIn
	if !r.record.Standing {
		named = append([]uint64{change.Roll}, named...)
	}
	for _, id := range named {
		if err := r.checkUnvoted(id, change.Generations, now); err != nil {
			return err
		}
	}
	return nil
}

// checkUnvoted refuses unless a job of the roll is still open, and has counted none of some voters.
func (r *roll) checkUnvoted(id uint64, generations []*api.Generation, now int64) error {
	at := slices.IndexFunc(r.jobs, func(j *openJob) bool { return j.record.Id == id })
	if at < 0 || now >= r.jobs[at].record.ClosesMs() {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "job %d has closed, or is not of roll %d", id, r.record.Id)
	}
	var voted []uint32
	for _, g := range generations {
		if r.jobs[at].turns.Has(g.Serial, 0) {
			voted = append(voted, g.Serial)
		}
	}
	if voted == nil {
		return nil
	}
	refusal := api.Refuse(api.Reason_REASON_ALREADY_VOTED, "voter %d has voted in job %d", voted[0], id)
	refusal.Serials = voted
	return refusal
}

func (s *State) changeRoll(r *roll, change *api.ChangeRoll, prepaid uint32) (leaf uint64) {
	record := proto.CloneOf(r.record)
	record.Revision++
	record.Size, record.ListDigest = max(record.Size, change.Size), change.ListDigest
	record.Raised += min(uint32(len(change.Generations)), ^record.Raised)
	record.Prepaid -= prepaid
	record.ProxiesEndMs = cmp.Or(change.ProxiesEndMs, record.ProxiesEndMs)
	r.record = record
	var refilled []uint64 // since when each had been vacant
	for _, g := range change.Generations {
		if records.IsVacant(r.generations[g.Serial]) {
			refilled = append(refilled, r.raisedAt[g.Serial])
		}
		r.raisedAt[g.Serial] = record.Revision
	}
	s.rolls.raise(r, change.Generations)
	s.changed.markRoll(r)
	for _, j := range r.jobs {
		if s.step.now < j.record.ClosesMs() {
			summary := r.summary(stillVacant(j.record, refilled))
			summary.EndedLinks, summary.VotersLeft = endedLinksAfter(j.record, change), j.record.Roll.GetVotersLeft()
			summary.Election = j.record.Roll.GetElection()
			j.record = s.copyJob(j.record)
			j.record.Roll, summary.Electorate = summary, j.record.Roll.GetElectorate()
			s.changed.markJob(j, parts{turnoutOnly: s.isOfFourth(j)})
		}
	}
	return s.log(&api.Event{Kind: &api.Event_RollChanged{RollChanged: &api.RollChanged{
		TimeMs: s.step.now, Roll: record.Id, Revision: record.Revision, Size: record.Size, Generations: change.Generations, ListDigest: record.ListDigest,
		ProxiesEndMs: change.ProxiesEndMs,
	}}})
}

// stillVacant takes from a job's vacant numbers those that are refilled, of which it is given since when they were vacant.
func stillVacant(job *api.Job, refilled []uint64) uint32 {
	vacant := job.Roll.GetVacant() // which is 0 if it was requested before edition 4
	for _, since := range refilled {
		if vacant > 0 && since <= job.Spec().RollRevision {
			vacant--
		}
	}
	return vacant
}
