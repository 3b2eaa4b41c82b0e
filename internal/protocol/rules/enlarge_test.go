package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func TestTheGenesisSetsTheLeastWindow(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 0))
	for _, windows := range [][2]int64{{100, 10_000}, {10_000, 300}, {9_999, 10_000}} {
		spec := w.spec()
		spec.KeygenWindowMs, spec.DecryptWindowMs = windows[0], windows[1]
		if result := w.submit(w.request("alice", spec), 0); api.ReasonOf(result.Err) != api.Reason_REASON_INVALID_JOB {
			t.Errorf("windows of %v ms: %s", windows, describe(result))
		}
	}
	w.must(w.request("alice", w.spec()))
}

func TestOnlyTheRegistrarEnlargesARoll(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 3))
	spec := w.spec()
	spec.Registrar, spec.RollSize, spec.ClosesMs = keyOf("bob"), 10, w.now.Add(20*time.Second).UnixMilli()
	id := w.must(w.request("alice", spec)).Job
	for _, step := range []struct {
		by         string
		size, want uint32
		refusal    api.Reason
	}{
		{"alice", 12, 10, api.Reason_REASON_NOT_ALLOWED},
		{"bob", 12, 12, 0},
		{"bob", 11, 12, 0},
		{"bob", spec.MaxVoters + 1, 12, api.Reason_REASON_INVALID_JOB},
	} {
		result := w.submit(w.write(keyOf(step.by), &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: id, RollSize: step.size}}}), 0)
		if got := w.state.Job(id).RollSize(); api.ReasonOf(result.Err) != step.refusal || got != step.want {
			t.Errorf("%+v: the roll has %d after %v", step, got, result.Err)
		}
	}
}
