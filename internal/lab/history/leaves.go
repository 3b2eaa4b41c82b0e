package history

import "github.com/quorumglass/quorumglass/api"

// Leaves is what the ledger's log says of edition 5, and no poll's record does.
type Leaves struct {
	// Began is when the network went on to that edition, unless it was founded in it.
	Began *float64 `json:"began,omitempty"`
	// Work has, by job, the dealings and shares that were taken from boxes.
	Work   map[uint64][]Work `json:"work,omitempty"`
	Crowds []Crowd           `json:"crowds,omitempty"`
}

// Work counts some of a job's dealings and shares that the same boxes hold.
type Work struct {
	Shard int `json:"shard,omitempty"`
	// Holders has a bit for each keeper's box.
	Holders  uint32 `json:"holders"`
	Dealings int    `json:"dealings,omitempty"`
	Shares   int    `json:"shares,omitempty"`
}

// Crowd is a time in which most gateways had voters waiting for room in a shard.
type Crowd struct {
	Shard int     `json:"shard,omitempty"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
}

// fifthEdition is the first that has such leaves.
const fifthEdition = 5

// IsOfLeaves reports whether [Leaves.Add] has any use for an event.
func IsOfLeaves(event *api.Event) bool {
	return event.GetWorked() != nil || event.GetCrowded() != nil || event.GetEdition().GetNumber() == fifthEdition
}

// Add takes the log's next such event.
func (l *Leaves) Add(event *api.Event, clock Clock) {
	if edition := event.GetEdition(); edition != nil {
		l.Began = clock.reached(edition.TimeMs)
	}
	if c := event.GetCrowded(); c != nil {
		l.Crowds = append(l.Crowds, Crowd{int(c.Shard), clock.FromMs(c.FromMs), clock.FromMs(c.UntilMs)})
	}
	worked := event.GetWorked()
	for _, piece := range worked.GetPieces() {
		if l.Work == nil {
			l.Work = map[uint64][]Work{}
		}
		all := l.Work[piece.Job]
		if len(all) == 0 || all[len(all)-1].Shard != int(worked.Shard) || all[len(all)-1].Holders != worked.Holders {
			all = append(all, Work{Shard: int(worked.Shard), Holders: worked.Holders})
		}
		if last := &all[len(all)-1]; piece.Kind == api.Worked_KIND_DEALING {
			last.Dealings++
		} else {
			last.Shares++
		}
		l.Work[piece.Job] = all
	}
}
