package rules

// From edition 4 a result is clean only on evidence that every gateway served through the close.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// serviceOwedMs returns from when a gateway's trouble counts against a closed job.
func (j *openJob) serviceOwedMs() int64 {
	record, closes := j.record, j.record.ClosesMs()
	// A poll's own gateways cannot beat until they have read its request.
	began := max(record.Requested.TimeMs+intake.W.Milliseconds(), record.Spec().OpensMs)
	return max(closes-intake.Lead.Milliseconds(), min(began, closes))
}

// hasNoTurnLeft reports whether a job can take no more rows, whoever comes.
func (j *openJob) hasNoTurnLeft() bool {
	return j.roll != nil && records.NoTurnLeft(j.record.Spec(), j.record.Roll.Size, &j.turns)
}

// unproved lists the gateways that are not shown to have served all of a job's timely voters.
func (s *State) unproved(j *openJob) []*api.Trouble {
	if j.hasNoTurnLeft() {
		return nil
	}
	posts := s.postsOf(j)
	troubles := make([]*api.Trouble, len(posts))
	var witnesses []post
	for i, p := range posts {
		if troubles[i] = s.ownTrouble(p, j); isBelieved(troubles[i]) {
			witnesses = append(witnesses, p)
		}
	}
	for i, p := range posts {
		if p.missed(j) || slices.ContainsFunc(witnesses, func(witness post) bool { return s.sawBreak(witness, p, j) }) {
			troubles[i].Unreachable = true
		}
	}
	return slices.DeleteFunc(troubles, isNoTrouble)
}

// servedWell counts the network's gateways that owed a job service all along, and have none of its troubles.
// Readers are then told that the others served, so it counts none if even a gateway that is not believed says otherwise.
func (s *State) servedWell(j *openJob, troubles []*api.Trouble) (count uint32) {
	posts := s.postsOf(j)
	for _, p := range posts {
		switch {
		case slices.ContainsFunc(troubles, func(t *api.Trouble) bool { return bytes.Equal(t.Gateway, p.key) }):
		case slices.ContainsFunc(posts, func(witness post) bool { return witness.doubts(p, j) }):
			return 0
		case s.isNetworkGateway(p.key) && p.owedMs == j.serviceOwedMs():
			count++
		}
	}
	return count
}

// doubts reports whether a gateway found another out of reach, at a time that counts, and had no break of its own that explains it.
func (p post) doubts(other post, j *openJob) bool {
	w := intake.W.Milliseconds()
	return slices.ContainsFunc(p.breaksOf(other.key, other.owedMs, j), func(b *api.Service_Break) bool {
		explains := func(own *api.Service_Break) bool {
			return own.FromMs <= b.FromMs+w && own.UntilMs >= b.UntilMs-w && (bytes.Equal(own.Gateway, p.key) || bytes.Equal(own.Gateway, intake.MostKeepers[:]))
		}
		return !slices.ContainsFunc(p.runs, func(run *rulespb.Runs_Run) bool { return slices.ContainsFunc(run.Beat.Service.GetBreaks(), explains) })
	})
}

// isBelieved reports whether a gateway with some trouble of its own is a witness of the others. One that was
// itself cut off finds every URL dead. The result names it, so its word can be spared.
func isBelieved(t *api.Trouble) bool { return !t.Absent && !t.Unreachable }

func isNoTrouble(t *api.Trouble) bool {
	return !t.Absent && !t.Unreachable && t.GivenUp == 0 && t.Awaited == 0
}

// ownTrouble is what the log and a gateway's own beats say against it.
func (s *State) ownTrouble(p post, j *openJob) *api.Trouble {
	trouble := &api.Trouble{Gateway: p.key, Url: p.url, Unreachable: s.sawBreak(p, p, j) || s.wasCutOff(p, j)}
	closes := j.record.ClosesMs()
	trouble.Absent = p.droppedMs != 0 || (p.owedMs <= closes && !s.ranThroughout(p))
	for _, run := range p.runs {
		addCounts(trouble, countsOf(run.Beat, j.record.Id))
	}
	return trouble
}

// missed reports whether a gateway failed to look a job or its roll up, while service was owed.
func (p post) missed(j *openJob) bool {
	for _, run := range p.runs {
		for _, number := range []uint64{j.record.Id, cmp.Or(j.record.Spec().Roll, j.record.Id)} {
			miss := findBy(run.Beat.Service.GetMisses(), number, (*api.Service_Miss).GetNumber)
			if miss != nil && miss.UntilMs >= p.owedMs && miss.FromMs < j.record.ClosesMs() {
				return true
			}
		}
	}
	return false
}

// ranThroughout reports whether one run of a gateway has lasted since its service was owed, and none was lost.
func (s *State) ranThroughout(p post) bool {
	lasted := false
	for _, run := range p.runs {
		if s.isLive(run) {
			lasted = lasted || s.servingSince(run) <= p.owedMs
		} else if s.lapseOf(run) > p.owedMs {
			return false
		}
	}
	return lasted && s.runs.byGateway[key(p.key)].SteadySinceMs <= p.owedMs
}

// servingSince takes a run's word for its start only if the log could not have heard of it much sooner.
func (s *State) servingSince(run *rulespb.Runs_Run) int64 {
	if service := run.Beat.Service; service != nil && s.unserved().Outside(service.SinceMs, run.FirstMs) < intake.W.Milliseconds() {
		return service.SinceMs
	}
	return run.FirstMs
}

// sawBreak reports whether a witness found a gateway out of reach at a time that counts against a job.
func (s *State) sawBreak(witness, p post, j *openJob) bool {
	return len(witness.breaksOf(p.key, p.owedMs, j)) > 0 || (p.owedMs <= j.record.ClosesMs() && s.runs.foundUnreachable(witness.key, p.key, p.owedMs))
}

// wasCutOff reports whether a gateway lost most of the keepers' machines while, for the most part, the ledger served.
// A lone replica's short silence always counts, since no other machine can speak for the gateway.
func (s *State) wasCutOff(p post, j *openJob) bool {
	return slices.ContainsFunc(p.breaksOf(intake.MostKeepers[:], p.owedMs, j), func(b *api.Service_Break) bool {
		lengthMs := b.UntilMs - b.FromMs
		return 2*s.unserved().Inside(b.FromMs, b.UntilMs) < lengthMs || (len(s.genesis.Replicas) == 1 && lengthMs < intake.W.Milliseconds())
	})
}

// breaksOf returns those under some key in a gateway's beats that count against a job, if service is owed from some time.
func (p post) breaksOf(gateway []byte, owedMs int64, j *openJob) (breaks []*api.Service_Break) {
	closes, w := j.record.ClosesMs(), intake.W.Milliseconds()
	if owedMs > closes {
		return nil
	}
	for _, run := range p.runs {
		for _, b := range run.Beat.Service.GetBreaks() {
			long, atTheClose := b.UntilMs-b.FromMs >= w, b.UntilMs >= closes-w && b.FromMs < closes
			if (long || atTheClose) && b.UntilMs > owedMs && bytes.Equal(b.Gateway, gateway) {
				breaks = append(breaks, b)
			}
		}
	}
	return breaks
}
