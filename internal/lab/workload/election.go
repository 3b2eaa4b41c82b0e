package workload

import (
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
)

// An Election is one standing roll, for the groups of polls that are its contests.
type Election struct {
	// Members is raised if the contests have more voters.
	Members int `json:"members"`
}

// A Contest says who may vote in each poll of a group.
type Contest string

const (
	ForAll Contest = "all"
	// ByConstituency gives each poll members of its own.
	ByConstituency Contest = "constituency"
)

// IsByConstituency reports whether each of the group's polls has members of its own.
func (g *Group) IsByConstituency() bool { return g.Contest == ByConstituency }

func (w *Workload) checkElection() error {
	var constituencies int
	for i, g := range w.Polls {
		switch {
		case g.Contest == "":
		case (g.Contest != ForAll && g.Contest != ByConstituency) || w.Election == nil:
			return fmt.Errorf("polls[%d]: contest is all or constituency, and needs an election", i)
		case len(g.GroupCounts()) > 0 || g.Weights.Largest > 1:
			return fmt.Errorf("polls[%d]: a contest has no groups and no weights", i)
		case g.IsByConstituency():
			constituencies += g.Count
		}
	}
	if w.Election != nil && (constituencies < 2 || constituencies > disclosure.MaxGroups || w.Election.Members < 1 || w.Election.Members > maxVoters) {
		return errors.New("an election needs its members, and from 2 to 64 contests by constituency")
	}
	return nil
}
