// Package soak runs one network for a long time under random faults, and tests
// whether what its nodes hold levels off.
package soak

import (
	"cmp"
	"math/rand/v2"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// A restart hides a leak. So replicas and gateways are killed only before
// steadyFrom and after steadyTo, which are shares of the run. In between they are
// paused, cut off and slowed. Operators are struck in every way throughout.
const steadyFrom, steadyTo = 0.2, 0.9

// These are in seconds.
const (
	slice          = 5  // polls that are requested in one slice are alike
	window         = 10 // for the key, and for decryption
	shortest       = 20 // from the start of a slice to its first close
	longest        = 30
	longestRestart = 6
)

// Shape is the size of a soak.
type Shape struct {
	// Seconds is for how long polls are requested.
	Seconds   float64
	Polls     int
	Operators int
	Profile   string
	Seed      uint64
}

// Workload returns a steady stream of polls under faults of every kind.
func (s Shape) Workload() *workload.Workload {
	g := generator{Shape: s, random: rand.New(rand.NewPCG(s.Seed, 0))}
	g.w = &workload.Workload{
		Name: "soak", Seed: s.Seed, Profile: s.Profile,
		Network: workload.Network{Ledgers: 3, Gateways: 2, Operators: s.Operators, StakeZipf: 0.4},
	}
	g.polls()
	g.ledgerFaults()
	g.gatewayFaults()
	g.operatorFaults()
	g.committeeFaults()
	return g.w
}

type generator struct {
	Shape
	random *rand.Rand
	w      *workload.Workload
}

func pick[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

// between returns whole tenths of a second, which keeps the workload readable.
func (g *generator) between(from, to float64) float64 {
	return float64(int(10*(from+g.random.Float64()*(to-from)))) / 10
}

func (g *generator) polls() {
	slices := max(1, int(g.Seconds/slice))
	for i := range slices {
		from, size := float64(i*slice), pick(g, [2]int{5, 3}, [2]int{10, 6}, [2]int{11, 6})
		group := workload.Group{
			Count:     (i+1)*g.Polls/slices - i*g.Polls/slices,
			Committee: size[0], Threshold: size[1], MinBallots: 3,
			Question: pick(g,
				workload.Question{Kind: workload.Single, Options: 4},
				workload.Question{Kind: workload.Approval, Options: 10, Max: 3},
				workload.Question{Kind: workload.Score, Options: 4, Max: 5}),
			Requested:   workload.Range{from, from + slice},
			Closes:      workload.Range{from + shortest, from + longest},
			Windows:     workload.Windows{KeyGen: window, Decrypt: window},
			Ballots:     workload.Ballots{Largest: 25, Zipf: 1, Smallest: 2},
			Arrival:     pick(g, workload.Even, workload.Opening, workload.Surge),
			Misbehaving: workload.Misbehaving{Resent: 0.05, Double: 0.05, Invalid: 0.05, Late: 0.05},
		}
		if group.Count > 0 {
			g.w.Polls = append(g.w.Polls, group)
		}
	}
}

// fault draws an action of any kind. Without restarts, it leaves the process alive.
func (g *generator) fault(restarts bool) workload.Fault {
	f := workload.Fault{Do: pick(g, workload.Pause, workload.Cut, workload.Slow), For: new(g.between(1, 8))}
	if restarts && g.random.IntN(3) > 0 {
		f.Do, f.For = pick(g, workload.Kill, workload.Wipe, workload.Rollback), new(g.between(0, longestRestart))
	}
	if f.Do == workload.Rollback {
		f.Age = g.between(2, 8)
	}
	return f
}

func (g *generator) steadyAt(at float64) bool {
	return at+longestRestart > steadyFrom*g.Seconds && at < steadyTo*g.Seconds
}

// ledgerFaults come one at a time: the ledger does not promise to outlive the
// loss of two disks at once.
func (g *generator) ledgerFaults() {
	for at := g.between(3, 10); at < g.Seconds; {
		f := g.fault(!g.steadyAt(at))
		f.At, f.Target = new(at), pick(g, workload.LedgerLeader, workload.LedgerFollower)
		if !f.Do.LosesData() && g.random.IntN(5) == 0 {
			f.Target = workload.AllLedgers
		}
		if f.Do == workload.Cut && len(g.w.Faults)%2 == 0 {
			f.Do = workload.Split
		}
		g.w.Faults = append(g.w.Faults, f)
		at += *f.For + g.between(12, 20)
	}
}

func (g *generator) gatewayFaults() {
	for at := g.between(3, 20); at < g.Seconds; at += g.between(15, 40) {
		f := g.fault(!g.steadyAt(at))
		if f.At, f.Target = new(at), workload.Gateway; f.Do.LosesData() {
			f.Do, f.Age = workload.Kill, 0 // it has no data
		}
		g.w.Faults = append(g.w.Faults, f)
	}
}

// operatorFaults restart few enough operators in the steady time that many live through it.
func (g *generator) operatorFaults() {
	for at := g.between(1, 5); at < g.Seconds; at += g.between(2, 8) {
		f := g.fault(!g.steadyAt(at) || g.random.IntN(5) == 0)
		f.At, f.Target, f.Count = new(at), workload.Operators, 1+g.random.IntN(max(1, g.Operators/15))
		if g.steadyAt(at) && f.Do.EndsProcess() {
			f.Count = 1
		} else if g.random.IntN(8) == 0 {
			f.Target, f.Count = workload.BusiestOperator, 0
		}
		g.w.Faults = append(g.w.Faults, f)
	}
}

// committeeFaults strike a poll's own members as it enters a stage. Some take
// more than it can spare, for longer than its window.
func (g *generator) committeeFaults() {
	for poll := g.random.IntN(5); poll < g.Polls; poll += 1 + g.random.IntN(cmp.Or(min(60, g.Polls/3), 1)) {
		group := g.w.Group(poll)
		f := g.fault(!g.steadyAt(group.Requested[0]) && !g.steadyAt(group.Closes[1]))
		f.On = &workload.Trigger{Poll: poll, Stage: pick(g, workload.KeyGen, workload.Voting, workload.Decrypt)}
		f.Target, f.Count = workload.Committee, 1+g.random.IntN(group.Committee-group.Threshold)
		switch g.random.IntN(4) {
		case 0:
			f.Target, f.Count, f.On.Stage = workload.Combiner, 0, workload.Decrypt
		case 1:
			f = workload.Fault{
				On: &workload.Trigger{Poll: poll, Stage: workload.Voting}, Do: pick(g, workload.Pause, workload.Cut), For: new(float64(longest + window)),
				Target: workload.Committee, Count: group.Committee - group.Threshold + 1,
			}
		}
		if f.Do == workload.Rollback { // its snapshot would have to be of every operator
			f.Do, f.Age = workload.Wipe, 0
		}
		g.w.Faults = append(g.w.Faults, f)
	}
}
