package plan

import (
	"fmt"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Strike is one occurrence of one of the workload's faults.
type Strike struct {
	workload.Fault
	// ID is the fault's index in the workload and the number of the repeat: "2.0".
	ID     string
	Repeat int
	// Expected is the time of a timed strike. For one that waits on a poll, it is
	// the earliest time at which it can come.
	Expected float64

	seed  uint64
	index int
}

func (p *Plan) strikesOf(index int) []*Strike {
	fault := p.Workload.Faults[index]
	var first float64
	switch {
	case fault.At != nil:
		first = *fault.At
	case fault.On.Stage == workload.Decrypt:
		first = p.Polls[fault.On.Poll].Closes
	default:
		first = p.Polls[fault.On.Poll].Requested
	}
	repeats := 0
	if fault.Every > 0 {
		// The small addition keeps rounding from dropping a repeat at until itself.
		repeats = max(0, int((fault.RepeatsUntil(p.Workload)-first)/fault.Every+1e-9))
	}
	strikes := make([]*Strike, repeats+1)
	for repeat := range strikes {
		strikes[repeat] = &Strike{
			Fault:    fault,
			ID:       fmt.Sprintf("%d.%d", index, repeat),
			Repeat:   repeat,
			Expected: first + float64(repeat)*fault.Every,
			seed:     p.Workload.Seed,
			index:    index,
		}
	}
	return strikes
}

// Timed reports whether the strike comes at a fixed time.
func (s *Strike) Timed() bool { return s.At != nil }

// Duration is how long the strike lasts, which may be for ever. Without a for,
// a node that loses its data comes back at once.
func (s *Strike) Duration() float64 {
	switch {
	case s.For != nil:
		return *s.For
	case s.Do.LosesData():
		return 0
	}
	return math.Inf(1)
}

// Size is how many nodes the strike takes in the given network.
func (s *Strike) Size(network workload.Network) int {
	switch {
	case s.Target == workload.AllLedgers:
		return network.Ledgers
	case s.Target == workload.Shard:
		return max(1, s.Count) * network.Ledgers
	case s.Target == workload.Keeper:
		return max(1, s.Count) * (1 + network.Shards)
	case s.Share > 0:
		return max(1, int(math.Round(s.Share*float64(network.Operators))))
	}
	return max(1, s.Count)
}

// Draw picks n different numbers below candidates, the same ones every time.
func (s *Strike) Draw(candidates, n int) []int {
	return stream(s.seed, "strike", s.index, s.Repeat).Perm(candidates)[:min(n, candidates)]
}

// String describes the strike to people.
func (s *Strike) String() string {
	text := fmt.Sprintf("%s %s", s.Do, s.Target)
	if s.Target.OfPoll() {
		text += fmt.Sprintf(" of poll %d", s.TargetPoll())
	}
	return text
}

// Cuts reports whether some fault cuts nodes off.
func (p *Plan) Cuts() bool {
	return slices.ContainsFunc(p.Strikes, func(s *Strike) bool { return s.Do.Cuts() })
}

// TargetsCombiners reports whether some fault needs publishing held back.
func (p *Plan) TargetsCombiners() bool {
	return slices.ContainsFunc(p.Strikes, func(s *Strike) bool { return s.Target == workload.Combiner })
}

// StrikesFollowPolls reports whether some fault's time or target depends on a poll.
func (p *Plan) StrikesFollowPolls() bool {
	return slices.ContainsFunc(p.Strikes, func(s *Strike) bool { return !s.Timed() || s.Target.OfPoll() })
}
