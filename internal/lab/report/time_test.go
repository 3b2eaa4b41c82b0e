package report

import (
	"math"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

func TestAMachinesTimeIsDividedByWhatItDidAndWhatPollsAwaited(t *testing.T) {
	// The poll awaits its seal from 10 to 11 s, and its total until 12.
	courses := []course{{&check.Poll{Poll: &plan.Poll{Closes: 10}}, [...]float64{11, 12, 12, 12, 12}}}
	box := func(cpu, kernel int) map[string]history.Used {
		return map[string]history.Used{"box-1": {CPU: cpu, Kernel: kernel}, history.Client: {}}
	}
	h := &history.History{
		Run: history.Run{Nodes: []history.Node{{Name: "box-1", Kind: history.Box}}},
		Intervals: []history.Interval{
			{Part: "a", From: 9, To: 10, Cores: 2, Used: box(2000, 0)},
			{Part: "a", From: 10, To: 11, Cores: 2, Idle: 2000, Disk: 400, Used: box(0, 0)},
			{Part: "a", From: 11, To: 12, Cores: 2, Idle: 400, Stolen: 200, Sent: 1e6, Used: box(1200, 400)},
			{Part: "voters", From: 10, To: 12, Cores: 1, Used: map[string]history.Used{history.Client: {CPU: 2000}}},
		},
	}
	s := fleetOf(h, courses).stretch("", 10, 12)
	if len(s.Roles) != 2 || s.Roles[0].Name != history.Box || s.Roles[1].Name != history.Client {
		t.Fatalf("the roles are %+v", s.Roles)
	}
	r := s.Roles[0]
	got := []float64{r.Computing, r.Sending, r.Disk, r.Waiting, r.Stolen, r.WaitingFor[0], r.WaitingFor[1], r.Mbit, s.Nodes["box-1"]}
	for i, want := range []float64{0.2, 0.15, 0.1, 0.5, 0.05, 0.4, 0.1, 4, 0.6} {
		if math.Abs(got[i]-want) > 1e-9 {
			t.Errorf("figure %d of %+v is %v, want %v", i, r, got[i], want)
		}
	}
}

func TestAShardHasFinishedWhenItsLastPollHas(t *testing.T) {
	times := newPhaseTimes()
	for poll := 1; poll <= 10; poll++ {
		times.add(poll/9, float64(poll))
	}
	if p := times.phase(""); p.Polls != (Finish{5, 9, 10}) || p.Shards != (Finish{8, 10, 10}) {
		t.Errorf("it is %+v", p)
	}
}
