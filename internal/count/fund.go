package count

import (
	"cmp"
	"context"
	"slices"
)

// A Project is an option that costs something.
type Project struct {
	Total int64
	Cost  uint64
}

// Fund goes through the projects by falling total, and funds each whose cost still fits.
// Winners come by falling total.
func Fund(projects []Project, funds uint64, lot Lot) Decision {
	start := budget{projects: projects, fates: make(fates, len(projects)), left: funds}
	d, _ := decide(context.Background(), start.settled(), lot)
	slices.SortStableFunc(d.Winners, func(a, b int) int { return cmp.Compare(projects[b].Total, projects[a].Total) })
	return d
}

// A budget is a position in the funding of projects.
type budget struct {
	fates
	projects []Project
	left     uint64
	// rivals have the highest total of those that fit, and do not all fit together.
	rivals []int
}

func (b budget) moves() (options []int, isLoss bool) { return b.rivals, false }

func (b budget) isAnyOrderAlike([]int) bool { return false }

func (b budget) key() string { return string(b.fates) }

func (b budget) after(project int) budget {
	b.fates, b.left = b.with(project, won), b.left-b.projects[project].Cost
	return b.settled()
}

// settled funds projects up to the next tie that leaves one of them out. It writes to b's fates.
func (b budget) settled() budget {
	for _, level := range tiers(len(b.projects), func(p, q int) int { return cmp.Compare(b.projects[q].Total, b.projects[p].Total) }) {
		b.rivals = slices.DeleteFunc(level, func(p int) bool { return b.fates[p] != open || b.projects[p].Cost > b.left })
		left := b.left
		for _, p := range b.rivals {
			if b.projects[p].Cost > left {
				return b.withoutTheTooDear()
			}
			left -= b.projects[p].Cost
		}
		for _, p := range b.rivals {
			b.fates[p] = won
		}
		b.left = left
	}
	b.rivals = nil
	return b
}

// withoutTheTooDear marks what no way of breaking a tie can fund, so that a search which gives up does not call it undecided.
func (b budget) withoutTheTooDear() budget {
	for _, p := range b.that(open) {
		if b.projects[p].Cost > b.left {
			b.fates[p] = lost
		}
	}
	return b
}
