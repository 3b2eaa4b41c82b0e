package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestAnEarlyReleaseMarksTheSealFromTheSecondEdition(t *testing.T) {
	w := oldWorld(t)
	for _, name := range []string{"op1", "op2", "op3"} {
		w.must(w.register(name, 10, 1))
	}
	spec := withGateways(w.spec(), 2)
	id := w.must(w.request("alice", spec)).Job
	w.must(draw(id))
	for member := uint64(1); w.state.Job(id).Stage == api.Stage_STAGE_KEYGEN; member++ {
		w.must(w.deal(w.member(id, member), id, 1))
	}
	w.must(w.batch(id, spec, []uint64{0, 1, 2}, nil, []uint64{1, 2}))
	releaseEarly := func(want api.Reason) {
		t.Helper()
		command := w.seal(id, []string{"released", "held"})
		command.GetSeal().Jobs[0].Holds[0].Release.LeftInLine = 5
		if err := w.submit(command, 0).Err; (err != nil) != (want != 0) || (err != nil && api.ReasonOf(err) != want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	w.now = time.UnixMilli(spec.ClosesMs - 1)
	releaseEarly(api.Reason_REASON_MALFORMED)
	w.upgrade()
	releaseEarly(api.Reason_REASON_TOO_EARLY)
	w.now = time.UnixMilli(spec.ClosesMs)
	releaseEarly(0)
	if w.state.Job(id).Sealed != nil {
		t.Fatal("it was sealed while the other gateway held it")
	}

	// A later release by the same gateway does not wipe out the first.
	w.must(w.seal(id, []string{"released", "released"}))
	job := w.state.Job(id)
	if job.Stage != api.Stage_STAGE_DECRYPTING || !job.Sealed.CutShort || job.Sealed.Holds[0].Release.LeftInLine != 5 {
		t.Errorf("the job is %v, and its seal %v", job.Stage, job.Sealed)
	}
	if w.submit(w.countLine("gw1", id, 5), 0).Err == nil {
		t.Error("its line is counted a second time, in a note")
	}
}

// Version 2.0 cannot read such a command. If this one took it, a lying leader could part their logs.
func TestTheFirstEditionRefusesAReportWithACountOfItsLine(t *testing.T) {
	w := oldWorld(t)
	command := w.seal(9, []string{"held"})
	command.GetSeal().Jobs[0].Holds[0].Report = &api.Release{LeftInLine: 1}
	if err := w.submit(command, 0).Err; api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("got %v", err)
	}
}
