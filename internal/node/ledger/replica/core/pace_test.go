package core

import (
	"testing"
	"time"
)

// outageOver returns how much of the next while is booked as outage.
func (w *world) outageOver(while time.Duration) (booked time.Duration) {
	from := len(w.judge.entries)
	w.run(while)
	for _, e := range w.judge.entries[from:] {
		booked += e.Outage
	}
	return booked
}

func TestSlowDisksAreAnOutageOnlyWhileSomebodyHasLittleTime(t *testing.T) {
	for _, lenient := range []bool{false, true} {
		for _, members := range []int{1, 3} {
			scenario(t, members, func(w *world) {
				for _, m := range w.machines {
					m.syncTakes = 1800 * time.Millisecond
					m.node.SetLenient(lenient)
				}
				w.run(15 * time.Second)
				if booked := w.outageOver(20 * time.Second); (booked == 0) != lenient {
					violated("lenient: %v; %v of 20 s were an outage", lenient, booked)
				}
			})
		}
	}
}

func TestOneOutageDoesNotHideTheNext(t *testing.T) {
	scenario(t, 3, func(w *world) {
		for range 3 {
			for _, m := range w.machines {
				m.logHangs = true
				m.node.SetLenient(true)
			}
			w.run(3 * time.Second)
			for _, m := range w.machines {
				m.logHangs = false
			}
			if booked := w.outageOver(300 * time.Millisecond); booked < 2*time.Second {
				violated("%v of 3 s were an outage", booked)
			}
		}
	})
}

func TestALongApplyRefusesNobodyWhileItGetsOn(t *testing.T) {
	scenario(t, 1, func(w *world) {
		m := w.machines[0]
		m.applyTakes = time.Minute
		for step := range uint64(10) {
			w.run(time.Second)
			m.step(func(n *Node) { n.Applying(step + 1) })
			if status := m.node.Status(); status.Refusal != nil || status.Stuck != "" {
				violated("after %d s it says %+v", step+1, status)
			}
		}
		if w.run(StuckAfter + time.Second); m.node.Status().Refusal == nil || m.node.Status().Stuck == "" {
			violated("it has stopped, and says %+v", m.node.Status())
		}
	})
}
