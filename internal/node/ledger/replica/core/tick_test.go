package core

import (
	"testing"
	"time"
)

func TestATickFollowsEveryCommandSoonAndTicksAreSpaced(t *testing.T) {
	scenario(t, 3, func(w *world) {
		from := len(w.judge.entries)
		for range 200 {
			w.leader().propose()
			w.run(w.upTo(tickSpacing))
		}
		w.run(time.Second)

		var lastTick, waitingSince time.Time
		for _, e := range w.judge.entries[from:] {
			switch {
			case len(e.Command) > 0 && waitingSince.IsZero():
				waitingSince = e.Time
			case len(e.Command) > 0:
			case e.Time.Sub(lastTick) < tickSpacing*9/10:
				violated("two ticks are %v apart", e.Time.Sub(lastTick))
			case !waitingSince.IsZero() && e.Time.Sub(waitingSince) > tickSpacing*11/10:
				violated("a command waited %v for its tick", e.Time.Sub(waitingSince))
			default:
				lastTick, waitingSince = e.Time, time.Time{}
			}
		}
		if !waitingSince.IsZero() {
			violated("the last command has no tick")
		}
	})
}

func TestUnhurriedCommandsShareATick(t *testing.T) {
	scenario(t, 3, func(w *world) {
		from, leader := len(w.judge.entries), w.leader()
		for range 100 {
			leader.step(func(n *Node) {
				id, _ := n.ProposeUnhurried(w.judge.newCommand(w.now))
				leader.proposals[id] = true
			})
			w.run(gatherFor / 10)
		}
		w.run(2 * gatherFor)

		commands, stamps := 0, map[time.Time]bool{}
		for _, e := range w.judge.entries[from:] {
			stamps[e.Time] = true
			if len(e.Command) > 0 {
				commands++
			}
		}
		if commands != 100 || len(stamps) > 13 {
			violated("%d commands were committed, in %d rounds", commands, len(stamps))
		}
	})
}

func TestARunOfCommandsTakesOneRoundForEachTick(t *testing.T) {
	scenario(t, 3, func(w *world) {
		const ticks = 20
		leader, ends := w.leader(), map[uint64]bool{}
		for range 10 * ticks {
			leader.propose()
			leader.step(func(n *Node) { ends[n.log.last.Index] = true })
			w.run(tickSpacing / 10)
		}
		if len(ends) > ticks+3 {
			violated("%d ticks took %d rounds", ticks, len(ends))
		}
	})
}
