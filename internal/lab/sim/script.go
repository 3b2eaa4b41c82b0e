package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// This file says what a schedule's people do, whether to cores or to real nodes.

// mostChanges is how often a voter may change, in a schedule in which any do.
const mostChanges = 2

// Played returns the workload as a history has it.
func (s *Schedule) Played() *workload.Workload {
	played := *s.Workload
	if played.Faults = nil; s.Moved == 0 {
		return &played
	}
	// The judge gives each poll's group the close that it came to have.
	played.Polls = nil
	for _, group := range s.Workload.Polls {
		count := group.Count
		group.Count = 1
		played.Polls = append(played.Polls, slices.Repeat([]workload.Group{group}, count)...)
	}
	return &played
}

// AddPolls follows an outage that let no poll begin. A run with none would not count.
func AddPolls(played *workload.Workload, now float64) {
	again, now := played.Polls[0], math.Ceil(now)
	again.Requested = workload.Range{now + again.Requested[0], now + again.Requested[1]}
	again.Closes = workload.Range{now + again.Closes[0], now + again.Closes[1]}
	played.Polls = append(slices.Clip(played.Polls), again)
}

// Spec returns a poll's request, but for its registrar and fee. It names the roll if the schedule has a standing one.
func (s *Schedule) Spec(p *plan.Poll, clock history.Clock, roll uint64) *api.JobSpec {
	group := p.Group
	serials := max(p.Serials(), group.MinBallots)
	spec := &api.JobSpec{
		Version: records.Version, Title: fmt.Sprint("poll ", p.Index), VotesMayShow: true,
		Questions: []*api.Question{{Text: "Which?", Options: []string{"a", "b", "c"}, Min: 1, Max: 1}},
		Committee: uint32(group.Committee), Threshold: uint32(group.Threshold),
		MaxVoters: uint32(serials), MaxWeight: p.TotalWeight(serials), MinBallots: uint32(group.MinBallots),
		ClosesMs:       clock.Time(p.Closes - s.Moved).UnixMilli(),
		KeygenWindowMs: int64(1000 * group.Windows.KeyGen), DecryptWindowMs: int64(1000 * group.Windows.Decrypt),
	}
	if s.OverIssued {
		spec.MaxWeight = max(p.TotalWeight(p.Voters)*2/3, p.Weight(0), uint64(serials))
	}
	if moved := clock.Time(p.Closes).UnixMilli(); s.Moved != 0 {
		spec.EarliestCloseMs, spec.LatestCloseMs = min(moved, spec.ClosesMs), max(moved, spec.ClosesMs)
	}
	if s.Changing > 0 {
		spec.Changes = mostChanges
	}
	if s.Standing {
		spec.Roll = roll
	}
	return spec
}

// MoveAt returns when the organiser moves a poll's close. That is so late that it may be refused.
func (s *Schedule) MoveAt(p *plan.Poll) float64 {
	last := min(p.Closes-s.Moved, p.Closes-intake.W.Seconds())
	return last - 0.8*rand.New(rand.NewPCG(s.Seed, uint64(100+p.Index))).Float64()
}

// An Errand is one of the plan's submissions, and what follows it.
type Errand struct {
	First judge.Cast
	// Changes are each sent when due, if the one before has its receipt.
	Changes []judge.Cast
	// Revoked has the registrar replace the pass. If that works, the voter may cast Again with the new one.
	Revoked   bool
	RevokedAt float64
	Again     *judge.Cast
}

// Errands returns those of a poll whose key could be had at some time.
func (s *Schedule) Errands(p *plan.Poll, opens float64) (errands []Errand) {
	random := rand.New(rand.NewPCG(s.Seed, uint64(200+p.Index)))
	for number, sub := range p.Submissions() {
		e := Errand{First: judge.Cast{Cast: history.Cast{
			Poll: p.Index, Number: number, Kind: sub.Kind, Serial: sub.Serial, Answer: sub.Answer, Scheduled: sub.Time(opens, p.Closes),
		}}}
		for last := e.First; sub.Kind == plan.Valid && last.Turn < mostChanges && random.Float64() < s.Changing; {
			last.Turn, last.Answer = last.Turn+1, []int{random.IntN(options)}
			last.Scheduled += 1.1 * random.Float64() * max(0, p.Closes-last.Scheduled)
			e.Changes = append(e.Changes, last)
		}
		// Mostly while the ballot is on its way, so that either may win.
		e.Revoked, e.RevokedAt = sub.Kind == plan.Valid && random.Float64() < s.Revoked, e.First.Scheduled+0.3-0.6*random.Float64()
		if again := e.First; e.Revoked && random.IntN(2) == 0 {
			again.Generation, again.Answer = 1, []int{random.IntN(options)}
			e.Again = &again
		}
		errands = append(errands, e)
	}
	return errands
}

// Logged returns a fault as the checker knows it, but for whom it struck.
func (f Fault) Logged(now float64) history.Fault {
	return history.Fault{Do: asLogged[f.Do], From: now, To: new(now + f.For), Answers: f.Do == HungKeys || f.Do == Lag}
}

var asLogged = map[Harm]workload.Action{
	Kill: workload.Kill, PowerCut: workload.Kill, Wipe: workload.Wipe, Rollback: workload.Rollback,
	Pause: workload.Pause, Cut: workload.Cut, Split: workload.Split, Starve: workload.Slow, SlowLink: workload.Slow,
	HungDisk: workload.Pause, HungKeys: workload.Pause, Lag: workload.Pause,
}
