package rules

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// fireDeadlines ends the stages whose time has come, earliest first. A deadline
// is the first instant at which a message is too late.
func (s *State) fireDeadlines() {
	for j := s.agenda.first(); j != nil && j.record.DeadlineMs <= s.step.now; j = s.agenda.first() {
		switch j.record.Stage {
		case api.Stage_STAGE_DRAWING:
			s.timeOut(j, api.Failure_FAILURE_RANDOMNESS_TIMEOUT, nil)
		case api.Stage_STAGE_KEYGEN:
			s.timeOut(j, api.Failure_FAILURE_KEYGEN_TIMEOUT, absentFrom(j.record.Dealings, j.params.Members))
		case api.Stage_STAGE_VOTING:
			s.close(j)
		case api.Stage_STAGE_DECRYPTING:
			s.timeOut(j, api.Failure_FAILURE_DECRYPTION_TIMEOUT, absentFrom(j.record.Shares, j.params.Members))
		default:
			s.complete(j, nil)
		}
	}
}

// timeOut blames nobody if outages took more than half of the window, or a late draw did, or the members' call could not be read.
func (s *State) timeOut(j *openJob, failure api.Failure, absent []uint32) {
	from, until := j.window()
	switch call := s.reachOfCall(j, absent); {
	case 2*s.lostOf(j) > until-from || s.drawnTooLate(j) || s.lackedShardSinceDraw(j) || call == callUnread:
		failure, absent = api.Failure_FAILURE_LEDGER_UNAVAILABLE, nil
	case call == callUnknown:
		j.lostMs = until - from // none of it counts toward a miss
	}
	s.fail(j, failure, absent)
}

// heldBackMs is longer than any draw takes that the ledger has not held back.
const heldBackMs = 5000

// drawnTooLate reports whether the ledger drew a job so near its close that its members
// had less than half of the least window, or of their own if it had held the draw back.
func (s *State) drawnTooLate(j *openJob) bool {
	if s.edition < SecondEdition || !j.squeezed() {
		return false
	}
	had, waited := j.record.DeadlineMs-j.record.Drawn.TimeMs, j.record.Drawn.TimeMs-j.record.Requested.TimeMs
	owed := s.settings.MinWindowMs
	if waited > heldBackMs {
		owed = max(owed, j.record.Spec().KeygenWindowMs)
	}
	return 2*had < owed && waited > had
}

func absentFrom[M interface{ GetMember() uint32 }](messages []M, members int) []uint32 {
	var absent []uint32
	for member := uint32(1); member <= uint32(members); member++ {
		if !slices.ContainsFunc(messages, func(m M) bool { return m.GetMember() == member }) {
			absent = append(absent, member)
		}
	}
	return absent
}

// chargeOutage books an outage that has just ended to the windows it overlapped.
func (s *State) chargeOutage(ms int64) {
	if ms <= 0 {
		return
	}
	if s.edition >= FourthEdition {
		s.noteUnserved(s.step.now - ms)
		return
	}
	s.runs.allowFor(ms, s.step.now)
	for _, j := range s.agenda.all() {
		from, until := j.window()
		overlap := min(until, s.step.now) - max(from, s.step.now-ms)
		if overlap <= 0 {
			continue
		}
		s.lose(j, max(j.lostMs, s.lostToTheSeal(j))+overlap)
		s.changed.counters = true
	}
}

// lose sets how much of an open job's window went to outages.
func (s *State) lose(j *openJob, ms int64) { j.lostMs, s.losing[j.record.Id] = ms, j }

// lostToTheSeal is half of the time from a job's close to its seal, in which members could do nothing.
// With that, outages pass half of the window just when they pass half of the time from the seal on.
func (s *State) lostToTheSeal(j *openJob) int64 {
	if s.edition < SecondEdition || j.record.Stage != api.Stage_STAGE_DECRYPTING {
		return 0
	}
	return (j.record.Sealed.TimeMs - j.record.ClosesMs()) / 2
}

// chargeSpell books as an outage a time in which the log went on, but callers could not get through.
// That is reported again and again as it grows, so it does not add to what a window has lost.
func (s *State) chargeSpell(began, ended int64) {
	for _, j := range s.agenda.all() {
		from, until := j.window()
		from, until = max(from, began), min(until, ended)
		lost := until - from
		if sealed := j.record.GetSealed().GetTimeMs(); lost > 0 && sealed < until {
			lost = max(lost, s.lostToTheSeal(j)+until-max(from, sealed))
		}
		if lost > j.lostMs {
			s.lose(j, lost)
			s.changed.counters = true
		}
	}
}

// commonTo returns the time up to now that every spell covers.
func commonTo(spells []*rulespb.Spell, now int64) (since, until int64) {
	until = now
	for _, spell := range spells {
		since, until = max(since, spell.GetSinceMs()), min(until, spell.GetUntilMs())
	}
	return since, until
}

// window returns the span in which the job next needs the ledger to be there.
// While voting that is already the decryption's, since an outage may hide the close.
func (j *openJob) window() (from, until int64) {
	record := j.record
	switch {
	case record.Stage == api.Stage_STAGE_DRAWING || j.squeezed():
		return record.Requested.TimeMs, record.DeadlineMs
	case record.Stage == api.Stage_STAGE_KEYGEN:
		return record.Drawn.TimeMs, record.DeadlineMs
	}
	return record.ClosesMs(), record.EndsMs()
}

// squeezed reports whether the close cuts the key window short. Then what an
// outage took from the draw was taken from the members too.
func (j *openJob) squeezed() bool {
	return j.record.Stage == api.Stage_STAGE_KEYGEN && j.record.DeadlineMs == j.record.Spec().ClosesMs
}
