package organiser

import (
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Every change to a member raises their generation. So a store that has missed changes still knows who holds each number
// whose generation it has, and only the others are in doubt. If their links are all ended, nobody is left with two.

// catchUp is for a store that has missed changes. If the edit gives it the ledger's very list, nothing is left to send.
func (e *editor) catchUp(a *Amendment) *Amendment {
	for i, v := range a.Members {
		a.Members[i].Generation = e.front.Ledger.Generations[v.Serial]
		if v.Weight > 0 && a.Members[i].Generation > v.Generation { // it was changed more often than this store has seen
			v.Name = "whoever had " + v.Label() + " before"
			a.Predecessors = append(a.Predecessors, v)
		}
	}
	a.Steps = []step{{End: len(a.Members)}}
	return a
}

// remake adds to a whole roll's changes, so that each number in doubt gets a new link or has none.
// Members may change numbers by that, so no poll may be open.
func (e *editor) remake(open []*Poll) error {
	ledger, isChanged := e.front.Ledger, map[uint32]bool{}
	for _, generation := range ledger.Generations {
		if generation == organising.Withdrawn { // by a program, which keeps its own list
			return RollError{Obstacle: StaleRoll}
		}
	}
	asked := e.changes
	for i, c := range asked {
		if isChanged[c.after.ID] = true; c.before == nil && c.after.ID < ledger.Size {
			asked[i].after.Generation = records.NextGeneration(ledger.Generations[c.after.Serial], false)
		}
	}
	e.changes, e.named = nil, nil // those who lack a name get it at the next update
	for _, v := range e.doubted {
		if !isChanged[v.ID] {
			e.reissue(v, v.Voter)
		}
	}
	e.changes = append(e.changes, asked...)
	for id := e.heads.numbers; id < ledger.Size; id++ {
		if !isChanged[id] {
			e.changes = append(e.changes, memberChange{after: Voter{ID: id, Serial: id, Generation: records.NextGeneration(ledger.Generations[id], true)}})
		}
	}
	var ended uint64
	for _, c := range e.changes {
		ended += uint64(min(c.after.Generation, 1))
	}
	switch {
	case len(e.changes) == 0:
		return RollError{Obstacle: StaleRoll}
	case len(open) > 0:
		return RollError{Obstacle: RemakeMustWait, Count: open[0].Number}
	case !e.Many:
		return RollError{Obstacle: RemakeEndsLinks, Count: ended}
	}
	return nil
}
