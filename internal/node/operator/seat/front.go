package seat

// In a rush the boxes take polls by deadline, and most wait long for their totals. If each seat listened at a box
// and kept its lookout meanwhile, thousands that wait would take the processors from the few whose turn it is.
// So only those at the front do. The rest sleep until they get there, or until the replica speaks of their totals.

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// FrontEvery is how often an operator moves its [Front] up.
	FrontEvery = 500 * time.Millisecond
	// leastFront is how many of a shard's polls are at the front. It also has as many as got their totals in frontLead.
	leastFront, frontLead = 128, 2 * time.Second
	// frontCreep more join it each time that none has left, since those at the front may be stuck.
	frontCreep = 8
)

// A Front has one operator's polls whose turn is near. The zero value is ready, and is for one goroutine at a time.
type Front struct{ byShard map[uint32]map[uint64]bool }

// Advance takes the proved records of all the operator's seats, and returns the polls that are far back.
// A poll that has reached the front stays there until it has its total.
func (f *Front) Advance(jobs []*api.Job, now time.Time) (farBack map[uint64]bool) {
	type place struct {
		id           uint64
		closes, ends int64
	}
	lines, soon := map[uint32][]place{}, now.Add(listenAhead+listenSpread+FrontEvery).UnixMilli()
	for _, job := range jobs {
		if job.GetStage() == api.Stage_STAGE_VOTING && job.ClosesMs() <= soon {
			shard := job.Requested.Shard
			lines[shard] = append(lines[shard], place{job.Id, job.ClosesMs(), job.EndsMs()})
		}
	}
	before := f.byShard
	f.byShard, farBack = map[uint32]map[uint64]bool{}, map[uint64]bool{}
	for shard, line := range lines {
		slices.SortFunc(line, func(a, b place) int { return cmp.Or(cmp.Compare(a.ends, b.ends), cmp.Compare(a.id, b.id)) })
		front := map[uint64]bool{}
		for _, p := range line {
			if before[shard][p.id] {
				front[p.id] = true
			}
		}
		left := len(before[shard]) - len(front)
		width := leastFront + left*int(frontLead/FrontEvery)
		if left == 0 && line[0].closes < now.UnixMilli() {
			width = max(width, len(front)+frontCreep)
		}
		for i, p := range line {
			if i < width {
				front[p.id] = true
			} else if !front[p.id] {
				farBack[p.id] = true
			}
		}
		f.byShard[shard] = front
	}
	return farBack
}

func (s *Seat) isFarBack() bool {
	return s.round.stage == api.Stage_STAGE_VOTING && s.config.FarBack != nil && s.config.FarBack() && s.leftToBoxes()
}
