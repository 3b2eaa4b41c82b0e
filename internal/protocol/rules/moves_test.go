package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestMovingTheClose(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	spec := w.specV3()
	spec.EarliestCloseMs, spec.LatestCloseMs = spec.ClosesMs-50_000, spec.ClosesMs+60_000
	id := w.must(w.request("alice", spec)).Job
	w.expectRefusal(w.move(id, 1, 90*time.Second), "TooEarly")
	w.makeKey(id)
	for _, ahead := range []time.Duration{121 * time.Second, 20 * time.Second} { // too late; too few ballots
		w.expectRefusal(w.move(id, 1, ahead), "InvalidJob")
	}
	w.must(w.move(id, 1, 90*time.Second))
	w.expectRefusal(w.move(id, 1, 100*time.Second), "Stale")
	w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
	w.expectRefusal(w.move(id, 2, 9*time.Second), "InvalidJob")

	// A gateway that has not read the move neither adds to the poll nor clears it.
	read := uint64(len(w.log))
	lagging := w.bundle("a", rowOf(id, 2, 0))
	w.must(w.move(id, 2, 10*time.Second))
	w.expectVerdicts(lagging, "Stale")
	for range 14 {
		w.pass(time.Second, "b")
		command := w.beat("a", 1)
		command.GetBeats().Beats[0].LogRead = read
		w.must(command)
	}
	w.expectRefusal(w.move(id, 3, time.Minute), "TooLate")
	w.pass(time.Second, "a", "b")
	if job := w.decrypt(id); describeBeatSeal(job) != "5s" || job.Sealed.Moves != 2 {
		t.Errorf("it was sealed %s after its close, with %d moves", describeBeatSeal(job), job.Sealed.Moves)
	}
}

func TestClosingOnceEverybodyHasVoted(t *testing.T) {
	for name, change := range map[string]func(*api.JobSpec){
		"":                         func(s *api.JobSpec) { s.RollSize = 2 },
		"one is left":              func(s *api.JobSpec) { s.RollSize = 3 },
		"votes can be changed":     func(s *api.JobSpec) { s.RollSize, s.Changes = 2, 1 },
		"the roll began with none": func(s *api.JobSpec) { s.RollBeginsEmpty = true },
	} {
		w := boxedWorld(t, boxedGenesis())
		spec := w.specV3()
		change(spec)
		id := w.keyed(spec)
		w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
		w.expectRefusal(w.move(id, 1, intake.W-time.Millisecond), "InvalidJob")
		if err := w.submit(w.move(id, 1, intake.W), 0).Err; (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
