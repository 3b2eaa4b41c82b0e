package holds

// An overload can hold hundreds of polls open to the last moment, and keep their members from making
// their anchors. The rest of the window is then too short for all their shares, and none may finish.
// So a replica presses gateways to release such polls, a few at a time, with their voters still in line.
// It is only advice. A gateway heeds the word of k, and only if it cannot serve its lines anyway.

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// perPlainShare is about what a share without an anchor takes of a network that is overloaded.
	perPlainShare = 100 * time.Millisecond
	// Of the time from a poll's close to its last seal, the first eighth is left to its line,
	// and a fifth is about what it takes from pressing to a seal.
	unpressedPart, pressingPart = 8, 5
)

// Pressed returns those of a gateway's awaited polls whose tallies need the time that their lines would take.
func (l *Listener) Pressed(awaited []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(awaited), func(id uint64) bool { return !l.pressed[id] })
}

// pressed picks so many that they are sealed at an even pace until their last moment. The cheapest go first, so
// that most have ended if time runs out; and of those the smallest, which are likely to have the fewest in line.
func pressed(now time.Time, voting []*api.Job) map[uint64]bool {
	var held []*api.Job
	var work time.Duration
	load := 0.0 // in networks: an organiser can hold open any amount of work that is not due for a day
	for _, job := range voting {
		closes, grace := graceOf(job)
		if lacking(job) > 0 && now.Sub(closes) >= grace/unpressedPart && !records.TooFew(job.Turnout, job.Spec()) {
			shares := time.Duration(lacking(job)) * perPlainShare
			held, work, load = append(held, job), work+shares, load+shares.Seconds()/forTally(job).Seconds()
		}
	}
	slices.SortFunc(held, func(a, b *api.Job) int {
		return cmp.Or(cmp.Compare(lacking(a), lacking(b)), cmp.Compare(a.Turnout.Ballots, b.Turnout.Ballots), cmp.Compare(a.Id, b.Id))
	})
	ids := map[uint64]bool{}
	for rank, job := range held {
		closes, grace := graceOf(job)
		turn := closes.Add(grace).Sub(now) * time.Duration(rank) / time.Duration(len(held))
		if load > 1 && work > forTally(job) && turn < grace/pressingPart {
			ids[job.Id] = true
		}
	}
	return ids
}

func lacking(job *api.Job) int { return max(0, int(job.Spec().GetThreshold())-len(job.Anchors)) }

// forTally is what is left of a poll's window after its last seal.
func forTally(job *api.Job) time.Duration {
	_, grace := graceOf(job)
	return time.Duration(job.Spec().GetDecryptWindowMs())*time.Millisecond - grace
}

func graceOf(job *api.Job) (closes time.Time, grace time.Duration) {
	closes = time.UnixMilli(job.Spec().GetClosesMs())
	return closes, time.UnixMilli(records.SealsBy(job.Spec())).Sub(closes)
}
