package soak

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

var full = Shape{Seconds: 1800, Polls: 3000, Operators: 60, Profile: "toy"}

func TestTheWorkloadHasEveryFault(t *testing.T) {
	for seed := range uint64(20) {
		shape := full
		shape.Seed = seed
		w := shape.Workload()
		if err := w.Check(); err != nil || w.PollCount() != full.Polls {
			t.Fatalf("seed %d gives %d polls and %v", seed, w.PollCount(), err)
		}
		actions, targets := map[workload.Action]bool{}, map[workload.Target]bool{}
		for _, f := range w.Faults {
			actions[f.Do], targets[f.Target] = true, true
			ofServers := f.Target != workload.Operators && f.Target != workload.BusiestOperator && !f.Target.OfPoll()
			if ofServers && f.Do.EndsProcess() && *f.At+*f.For > steadyFrom*full.Seconds && *f.At < steadyTo*full.Seconds {
				t.Errorf("seed %d restarts a %s at %v s, which would hide a leak", seed, f.Target, *f.At)
			}
		}
		if len(actions) != len(workload.Actions)-1 || len(targets) != 8 { // it strikes no keeper, so replaces none
			t.Errorf("seed %d has only the actions %v and the targets %v", seed, actions, targets)
		}
	}
}

// rising returns what does not level off in a network whose load comes and goes,
// after plant has changed each reading, given how many polls have been requested.
func rising(plant func(r *Reading, polls float64)) (names []string) {
	start := time.Now()
	var readings []Reading
	for second := 0; second < int(full.Seconds); second += 10 {
		for _, kind := range []string{history.Ledger, history.Gateway, history.Operator} {
			load := float64(second % 70)
			r := Reading{
				Time: start.Add(time.Duration(second) * time.Second), Node: kind, Kind: kind, Pid: 1,
				Heap: 1e7 + 1e6*load, Goroutines: 50 + 9*load, Files: 20 + load, Disk: 1e8 + 1e7*load,
			}
			plant(&r, float64(second*full.Polls)/full.Seconds)
			readings = append(readings, r)
		}
	}
	for _, level := range full.Levels(start, readings) {
		if !level.OK() {
			names = append(names, level.Kind+" "+level.Quantity)
		}
	}
	return names
}

func TestALeakIsFound(t *testing.T) {
	seats := shareOfPolls(full.Workload(), history.Operator)
	for _, test := range []struct {
		name, kind string
		plant      func(r *Reading, polls float64)
		want       string
	}{
		{"a cache that fills early", history.Ledger, func(r *Reading, polls float64) { r.Heap += 1e5 * min(polls, 1000) }, ""},
		{"the records that the ledger keeps", history.Ledger, func(r *Reading, polls float64) { r.Disk += 50e3 * polls }, ""},
		{"dealings that are kept", history.Ledger, func(r *Reading, polls float64) { r.Disk += 300e3 * polls }, "ledger disk, bytes"},
		{"a goroutine for one poll in five", history.Ledger, func(r *Reading, polls float64) { r.Goroutines += polls / 5 }, "ledger goroutines"},
		{"a key for each poll", history.Gateway, func(r *Reading, polls float64) { r.Heap += 5e3 * polls }, "gateway live heap, bytes"},
		{"a file for each seat", history.Operator, func(r *Reading, polls float64) { r.Files += seats * polls }, "operator open files"},
		{"a piece for each seat", history.Operator, func(r *Reading, polls float64) { r.Disk += 4e3 * seats * polls }, "operator disk, bytes"},
	} {
		got := rising(func(r *Reading, polls float64) {
			if r.Kind == test.kind {
				test.plant(r, polls)
			}
		})
		if !slices.Equal(got, slices.DeleteFunc([]string{test.want}, func(s string) bool { return s == "" })) {
			t.Errorf("with %s, these rise: %q", test.name, got)
		}
	}
}

func TestRestartsProveNothing(t *testing.T) {
	if got := rising(func(r *Reading, polls float64) { r.Pid = int(polls / 1000) }); len(got) != 3*len(quantities) {
		t.Errorf("no process lived through the steady time, and yet only these fail: %q", got)
	}
}
