package plan

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func load(t *testing.T, name string) *workload.Workload {
	t.Helper()
	w, err := workload.Load("../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestTheSeedFixesThePlan(t *testing.T) {
	draws := func(seed uint64) []any {
		w := load(t, "rush")
		w.Seed = seed
		p := New(w)
		return []any{p.Polls[7].Requested, p.Polls[7].Submissions(), p.Strikes[0].Draw(2000, 40)}
	}
	first, again, other := draws(1), draws(1), draws(2)
	for i := range first {
		if !reflect.DeepEqual(first[i], again[i]) || reflect.DeepEqual(first[i], other[i]) {
			t.Errorf("draw %d does not follow the seed", i)
		}
	}
}

func TestRanksCountWithinEachGroup(t *testing.T) {
	polls := New(load(t, "rush")).Polls
	for index, want := range map[int]int{0: 4000, 1: 1866, 249: 10, 250: 800, 251: 400, 285: 400} {
		if got := polls[index].Voters; got != want {
			t.Errorf("poll %d has %d voters, want %d", index, got, want)
		}
	}
}

func TestRepeatsRunThroughUntilWithFreshDraws(t *testing.T) {
	p := New(load(t, "rush"))
	repeats := p.Strikes[1:7]
	for i, s := range repeats {
		if want := 10 + 20*float64(i); s.Expected != want || s.Size(p.Workload.Network) != 20 {
			t.Errorf("strike %s takes %d at %v s, want 20 at %v s", s.ID, s.Size(p.Workload.Network), s.Expected, want)
		}
	}
	if slices.Equal(repeats[0].Draw(2000, 20), repeats[1].Draw(2000, 20)) {
		t.Error("two repeats drew the same operators")
	}
}

func TestArrivals(t *testing.T) {
	for arrival, want := range map[workload.Arrival][2]float64{
		workload.Even: {0.1, 0.1}, workload.Opening: {0.5, 0.5 / 9}, workload.Surge: {0.5 / 9, 0.5},
	} {
		poll := New(load(t, "full-poll")).Polls[0]
		poll.Group.Arrival = arrival
		var first, last float64
		for _, s := range poll.Submissions()[:poll.Voters] {
			if at := s.Time(100, 200); at < 110 {
				first += 1 / float64(poll.Voters)
			} else if at > 190 {
				last += 1 / float64(poll.Voters)
			}
		}
		if math.Abs(first-want[0]) > 0.01 || math.Abs(last-want[1]) > 0.01 {
			t.Errorf("%s has %.3f in the first tenth and %.3f in the last, want %.3f", arrival, first, last, want)
		}
	}
}

func TestMisbehavingVoters(t *testing.T) {
	poll := New(load(t, "full-poll")).Polls[0]
	all := poll.Submissions()
	kinds := map[Kind]int{}
	for _, s := range all {
		kinds[s.Kind]++
		switch at := s.Time(0, 100); {
		case s.Serial >= poll.Serials():
			t.Fatalf("serial %d is beyond the poll's cap", s.Serial)
		case s.Kind == Late && at <= 100:
			t.Fatalf("a late ballot comes at %v s", at)
		case (s.Kind == Resent || s.Kind == Double) && at < all[s.Serial].Time(0, 100):
			t.Fatalf("a %s ballot comes before the first", s.Kind)
		}
	}
	invalid := []int{kinds[Illegal], kinds[Garbage], kinds[Forged], kinds[Ineligible]}
	if len(all) != 51500 || kinds[Resent] != 500 || kinds[Double] != 500 || kinds[Late] != 250 || slices.Min(invalid) == 0 {
		t.Errorf("the submissions are %v", kinds)
	}
}

func TestVotesAreLopsided(t *testing.T) {
	poll := New(load(t, "full-poll")).Polls[0]
	votes := make([]int, 4)
	for _, s := range poll.Submissions()[:poll.Voters] {
		votes[s.Answer[0]]++
	}
	if slices.Min(votes) == 0 || slices.Max(votes) < 2*slices.Min(votes) {
		t.Errorf("the votes are %v", votes)
	}
}

func TestASpikeIsOneMinuteThatTheSeedDraws(t *testing.T) {
	spike := func(seed uint64) (from, share float64) {
		w := load(t, "full-poll")
		w.Seed, w.Polls[0].Arrival = seed, workload.Spike
		w.Polls[0].Requested, w.Polls[0].Closes = workload.Range{0, 0}, workload.Range{6000, 6000}
		poll := New(w).Polls[0]
		var times []float64
		for _, s := range poll.Submissions()[:poll.Voters] {
			times = append(times, s.Time(0, 6000))
		}
		slices.Sort(times)
		for i, at := range times {
			end, _ := slices.BinarySearch(times, at+60)
			if part := float64(end-i) / float64(len(times)); part > share {
				from, share = at, part
			}
		}
		return from, share
	}
	from, share := spike(1)
	if other, _ := spike(2); math.Abs(share-0.9) > 0.01 || math.Abs(from-other) < 60 {
		t.Errorf("the busiest minute is from %.0f s, with %.3f of the voters; with another seed, from %.0f s", from, share, other)
	}
}
