package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// rollbackAge is how old a backup is when it is restored.
const rollbackAge = 2.0

func (w *world) planFault(f Fault) {
	backups := make([]image, len(w.replicas))
	w.at(f.At-rollbackAge, func() {
		for i, r := range w.replicas {
			backups[i] = r.disk.synced
		}
	})
	w.unhealed++
	w.at(f.At, func() {
		logged := f.Logged(w.seconds())
		var mends []func()
		for _, m := range w.victims(f) {
			w.tracef(m.name, "FAULT: %s for %.3f s", f.Do, f.For)
			m.struck, m.everStruck = true, true
			mend := w.harm(m, f.Do, backups)
			logged.Nodes = append(logged.Nodes, m.name)
			mends = append(mends, func() {
				w.tracef(m.name, "HEALED")
				m.struck = false
				mend()
			})
		}
		if logged.Nodes != nil && (f.Whom == Leader || f.Whom == Replicas) && logged.Do != workload.Slow {
			logged.AtGate = w.atGate()
		}
		w.history.Faults = append(w.history.Faults, logged)
		w.after(history.Duration(f.For), func() {
			for _, mend := range mends {
				mend()
			}
			w.retransmit()
			w.unhealed--
		})
	})
}

// setClocks makes the clocks of gateways and members wrong before they start, and plans the step of a replica's.
// The history is not told: a wrong clock excuses nothing.
func (w *world) setClocks() {
	for _, m := range w.machines {
		if m.kind != history.Ledger && w.Skew != 0 && w.chance(0.5) {
			m.skew = w.Skew
		}
	}
	if w.Skew != 0 && len(w.replicas) > 1 {
		m := w.machines[w.rand.IntN(len(w.replicas))]
		w.after(w.between(0, 8*time.Second), func() { m.skew = w.Skew })
	}
}

// atGate names the replicas that are at the gate. The checker decides whether they have had the time to pass it.
func (w *world) atGate() (names []string) {
	for _, r := range w.replicas {
		if !r.dead && !r.open() {
			names = append(names, r.name)
		}
	}
	return names
}

// victims passes over machines that are under a fault already.
func (w *world) victims(f Fault) []*machine {
	var victims []*machine
	for _, m := range w.machines {
		var fits bool
		switch f.Whom {
		case Leader:
			fits = m.kind == history.Ledger && w.replicas[m.index].leads()
		case Replicas:
			fits = m.kind == history.Ledger
		case FirstGateway:
			fits = m.kind == history.Gateway && m.index == 1%len(w.gateways)
		case Gateways:
			fits = m.kind == history.Gateway
		case Boxes:
			fits = m.kind == history.Box
		case Members:
			fits = m.kind == history.Operator
		}
		if fits && !m.struck && (f.Number == 0 || f.Number == m.index+1) {
			victims = append(victims, m)
		}
	}
	w.rand.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	victims = victims[:min(len(victims), f.Count)]
	slices.SortFunc(victims, func(a, b *machine) int { return a.id - b.id })
	return victims
}

// harm strikes a machine, and returns what mends it.
func (w *world) harm(m *machine, harm Harm, backups []image) (mend func()) {
	switch harm {
	case Pause:
		m.frozen = true
		return m.thaw
	case Cut:
		m.cut = true
		return func() { m.cut = false }
	case Split:
		m.split = true
		return func() { m.split = false }
	case SlowLink:
		m.lag = w.between(10*time.Millisecond, 60*time.Millisecond)
		return func() { m.lag = 0 }
	case Starve:
		return m.starve()
	case HungDisk:
		return m.data.begin()
	case HungKeys:
		return m.keys.begin()
	case Lag:
		return m.applier.begin()
	}
	// With no power nothing is reset: the others hear of it only when it is back.
	m.cut = harm == PowerCut
	m.stop()
	if harm == Wipe || harm == Rollback {
		m.ballots = map[*vote]bool{}
	}
	switch d := m.disk; {
	case d == nil:
	case harm == Wipe:
		d.restore(image{State: core.State{Blank: true}})
	case harm == Rollback:
		d.restore(backups[m.index])
	case harm == PowerCut || w.chance(0.5):
		d.restore(d.synced)
	default:
		d.restore(d.image)
	}
	return func() {
		m.cut = false
		m.start()
	}
}

// starve lets a machine run only in short turns.
func (m *machine) starve() (mend func()) {
	const turn = 10 * time.Millisecond
	w, over := m.w, false
	var cycle func()
	cycle = func() {
		if over {
			return
		}
		m.frozen = true
		w.after(w.between(turn, 2*starvedShare*turn), func() {
			if !over {
				m.thaw()
				w.after(turn, cycle)
			}
		})
	}
	m.starved = true
	cycle()
	return func() {
		over, m.starved = true, false
		m.thaw()
	}
}
