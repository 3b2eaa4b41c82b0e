package state

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func TestARollsPollsAreListedByWhenTheyWereUnsealed(t *testing.T) {
	s := newBoxedScript(t, rules.LatestEdition)
	makeRoll := func() uint64 {
		s.accept(s.write("alice", &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: publicOf("registrar"), Size: 9}}}))
		return s.machine.Summary().Jobs
	}
	open := func(roll uint64) uint64 {
		return s.open(s.countersigned("registrar", s.requestV3(func(spec *api.JobSpec) { spec.Roll = roll })))
	}
	cancel := func(id uint64) (timeMs int64) {
		s.pass(time.Second)
		s.accept(s.write("alice", &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}}))
		return s.record(id).Final.TimeMs
	}
	roll, otherRoll := makeRoll(), makeRoll()
	early, late, lasting, stranger := open(roll), open(roll), open(roll), open(otherRoll)
	earlyMs, lateMs, strangerMs := cancel(early), cancel(late), cancel(stranger)

	check := func(name string, sinceMs int64, most int, completeMs int64, want ...uint64) {
		t.Helper()
		list := must(s.machine.PollsOfRoll(t.Context(), roll, nil, sinceMs, &Effort{Most: most}))
		var got []uint64
		for _, job := range list.Jobs {
			got = append(got, job.Id)
		}
		if !slices.Equal(got, want) || list.CompleteSinceMs != completeMs {
			t.Errorf("%s: polls %v, complete since %d; want %v and %d", name, got, list.CompleteSinceMs, want, completeMs)
		}
	}
	check("ever", 0, MostEndings, 1, lasting, late, early)
	check("as one ended", earlyMs, MostEndings, earlyMs, lasting, late, early)
	check("just after", earlyMs+1, MostEndings, earlyMs+1, lasting, late)
	check("now", strangerMs, MostEndings, strangerMs, lasting)
	check("cut short", 0, 1, lateMs+1, lasting)

	s.pass(time.UnixMilli(s.record(lasting).ClosesMs()).Sub(s.now))
	for s.record(lasting).Sealed == nil {
		s.pass(time.Second)
		s.accept(s.beat("gateway"))
	}
	sealedMs := s.record(lasting).Sealed.TimeMs
	check("at the seal", sealedMs, MostEndings, sealedMs, lasting)
	check("after the seal", sealedMs+1, MostEndings, sealedMs+1)
}
