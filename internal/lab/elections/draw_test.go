package elections

import (
	"maps"
	"slices"
)

func (g *game) chance(oneIn int) bool { return g.random.IntN(oneIn) == 0 }

func pick[T any](g *game, from []T) T { return from[g.random.IntN(len(from))] }

func (g *game) present() (present []int) {
	for who, m := range g.model.members {
		if m.present {
			present = append(present, who)
		}
	}
	return present
}

const mostWeight = 9

func (g *game) drawWeight() uint64 { return 1 + g.random.Uint64N(mostWeight) }

// drawRoll sometimes gives everyone a weight of 1, so that a later weight is the roll's first.
func (g *game) drawRoll() []member {
	members, isWeighted := make([]member, 8), !g.chance(3)
	for who := range members {
		if members[who] = (member{regions[who%2], 1, true}); isWeighted {
			members[who].weight = g.drawWeight()
		}
	}
	return members
}

func (g *game) drawSeats() []seat {
	seats := []seat{{"President", "", !g.chance(4)}}
	for _, region := range regions {
		seats = append(seats, seat{"Seat for the " + region, region, g.chance(2)})
	}
	return seats
}

// drawFault knows that a launch has a write for each contest.
func (g *game) drawFault(s step) fault {
	f := fault{arrives: !g.chance(4), kills: !g.chance(4)}
	if s.action == launch || g.chance(3) {
		f.after = g.random.IntN(3)
	}
	return f
}

// drawChange returns one step, or the two of a sale. Their after has only the member who changes, until [step.applyTo].
func (g *game) drawChange() []step {
	present, members := g.present(), g.model.members
	who, other := pick(g, present), pick(g, present)
	if voted := g.voted(); voted != nil && g.chance(2) { // whose changes are the dangerous ones
		who = pick(g, voted)
	}
	change := func(a action, who int, m member) step {
		return step{action: a, who: who, after: []member{m}, byFile: g.chance(3)}
	}
	reweighed := func(who int, weight uint64) step {
		return change(reweigh, who, member{members[who].region, weight, true})
	}
	m := members[who]
	givers := slices.Sorted(maps.Keys(g.holders))
	mayGo := len(slices.DeleteFunc(slices.Clone(present), func(i int) bool { return members[i].region != m.region })) > 2
	leaver := slices.IndexFunc(members, func(m member) bool { return !m.present })
	mayDelegate := who != other && len(givers) < 2 && !slices.Contains(givers, who) && !slices.Contains(givers, other) && !slices.Contains(slices.Collect(maps.Values(g.holders)), who)
	const sale action = "sale"
	switch a := pick(g, []action{join, join, rejoin, leave, leave, move, move, reweigh, sale, replace, giveProxy, giveProxy, withdrawProxy, endProxies}); {
	case a == join:
		return []step{change(join, len(members), member{pick(g, regions), pick(g, []uint64{1, g.drawWeight()}), true})}
	case a == rejoin && leaver >= 0 && g.model.open() != nil:
		return []step{change(rejoin, leaver, member{pick(g, regions), members[leaver].weight, true})}
	case a == leave && mayGo:
		return []step{change(leave, who, member{m.region, m.weight, false})}
	case a == move && mayGo:
		return []step{change(move, who, member{regions[1-slices.Index(regions, m.region)], m.weight, true})}
	case a == reweigh:
		return []step{reweighed(who, 1+(m.weight+g.random.Uint64N(mostWeight-1))%mostWeight)}
	case a == sale && who != other && m.weight > 1:
		sale := []step{reweighed(who, 1), reweighed(other, members[other].weight+m.weight-1)}
		g.random.Shuffle(2, func(i, j int) { sale[i], sale[j] = sale[j], sale[i] })
		return sale
	case a == replace:
		return []step{{action: replace, who: who}}
	case a == giveProxy && mayDelegate:
		return []step{{action: giveProxy, who: who, holder: other}}
	case (a == withdrawProxy || a == endProxies) && givers != nil:
		return []step{{action: a, who: pick(g, givers)}}
	}
	return g.drawChange()
}

// voted returns the present members who have, in any contest.
func (g *game) voted() []int {
	voted := slices.DeleteFunc(g.present(), func(who int) bool {
		return !slices.ContainsFunc(g.model.contests, func(c *contest) bool { return c.counted[who] })
	})
	if len(voted) == 0 {
		return nil
	}
	return voted
}

// applyTo returns the roll as a drawn change would leave it.
func (s step) applyTo(members []member) []member {
	members = slices.Clone(members)
	if s.action == join {
		return append(members, s.after[0])
	}
	if s.after != nil {
		members[s.who] = s.after[0]
	}
	return members
}
