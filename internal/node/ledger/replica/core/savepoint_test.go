package core

import (
	"testing"
	"time"
)

func TestALiarThatAsksForSavepointsDelaysNobodysSnapshot(t *testing.T) {
	for name, asks := range map[string]func(second int) bool{
		"for ever":   func(int) bool { return true },
		"on and off": func(second int) bool { return second%8 < 4 },
	} {
		w := newWorld(1, 3)
		w.logBytes, w.logAge = 1<<30, 0
		err := w.play(func(w *world) {
			w.bootAll()
			w.run(2 * time.Second)
			leader := w.leader()
			liar, honest := w.machines[(leader.id+1)%3], w.machines[(leader.id+2)%3]
			seen := map[uint64]bool{}
			for second := range 140 {
				for range 20 {
					liar.node.savepoints.unjudged = asks(second)
					w.run(time.Second / 20)
				}
				seen[leader.node.savepoints.last] = true
			}
			if len(seen) > maxResaves {
				violated("the liar has had %d savepoints", len(seen))
			}
			honest.node.DraftLost()
			if !w.runUntil(2*resaveAfter, func() bool { return !honest.node.lacksSnapshot() }) {
				violated("an honest replica has no snapshot yet")
			}
		})
		if err != nil {
			t.Errorf("asking %s: %v", name, err)
		}
	}
}
