package core

import (
	"testing"
	"time"
)

// endEra stops every machine in good order, and leaves it a token. The last few seats get newcomers.
func (w *world) endEra(newcomers int) {
	for i, m := range w.machines {
		m.disk.changeAndSync(func(*image) {})
		m.token, m.eraBegan = m.open(), m.floor.N
		if m.crash(); i >= len(w.machines)-newcomers {
			m.swapDisk(blankDisk)
		}
	}
	w.run(100 * time.Millisecond) // no message passes from one era to the next
}

// handOverWithoutA begins an era in which the first machine has yet to start.
func (w *world) handOverWithoutA(newcomers int) {
	w.cosign(0)
	w.heal()
	w.run(time.Second)
	w.endEra(newcomers)
	for _, m := range w.machines[1:] {
		m.boot()
	}
}

func TestTokensLetAnEraBeginWithoutAStayer(t *testing.T) {
	for size, newcomers := range map[size]int{{3, 4}: 1, {4, 5}: 1, {4, 6}: 2, {5, 7}: 2} {
		playSize(t, size, func(w *world) {
			w.handOverWithoutA(newcomers)
			w.run(3 * time.Second)
			before := w.notary.cosigned.N
			if !w.machines[b].commit(time.Second) || !w.runUntil(time.Second, func() bool { return w.notary.cosigned.N > before }) {
				violated("nothing is cosigned: %+v", w.machines[b].node.Status())
			}
			w.heal()
		})
	}
}

func playSize(t *testing.T, s size, script func(*world)) {
	t.Helper()
	playSizes(t, []size{s}, script)
}

// The first machine is paused with its token. Its keeper replaces it, and the replacement signs a write and dies.
// The machine then wakes, with its clock as it was, beside a majority that lacks the write.
func TestAPausedMachineThatWakesAfterItsReplacementForksNothing(t *testing.T) {
	// Each case leaves one of the token's conditions alone to hold.
	for name, test := range map[string]struct {
		pause        time.Duration
		peersRestart bool
		peersServed  bool
		peersRun40   bool
	}{
		"late":                            {pause: tokenLife, peersRestart: true},
		"soon, to peers that met it":      {},
		"soon, to peers that have served": {peersRestart: true, peersServed: true},
		"soon, to peers of version 4.0":   {peersRun40: true},
	} {
		t.Run(name, func(t *testing.T) {
			playSizes(t, []size{{3, 4}, {3, 5}}, func(w *world) {
				w.handOverWithoutA(1)
				w.judge.lies = true // so that only the notary judges
				A, B, unaware := w.machines[a], w.machines[b], w.machines[3:]
				held, heldFloor, pausedAt := A.disk.image, A.floor, w.now
				A.restartWith(blankDisk)
				w.heal()
				backup, backupFloor := B.disk.versions[0], B.floor
				for _, m := range unaware {
					w.isolate(m.id)
				}
				w.run(1500 * time.Millisecond)
				if !B.commit(2 * time.Second) {
					violated("the write was not made")
				}
				w.run(test.pause + 200*time.Millisecond)
				confirmed := w.notary.cosigned

				w.cut = [MaxMembers][MaxMembers]bool{}
				if w.isolate(c); len(w.machines) == 4 { // a declared restore
					B.swapDisk(backup)
					B.floor, B.restored = backupFloor, true
				} else {
					w.isolate(b)
				}
				A.swapDisk(held)
				w.run(100 * time.Millisecond)
				for _, m := range w.machines[1:] {
					if test.peersRestart {
						m.crash()
					}
					if !test.peersServed {
						m.eraBegan = 1 << 40
					}
					if m.boot(); !test.peersServed {
						m.node.cfg.Served = false
					}
				}
				if test.peersRun40 {
					w.runVersion40(w.machines[1:]...)
				}
				A.floor, A.token, A.skew, w.gateway = heldFloor, true, pausedAt-w.now, nil
				A.boot()
				w.run(5 * time.Second)
				if A.open() {
					violated("it has opened on its old disk")
				}
				A.skew = 0
				if w.heal(); !w.notary.extends(confirmed, A.disk.head) {
					violated("the write is lost")
				}
			})
		})
	}
}

// The old era ends with logs that differ, and the new one begins in a storm, with one machine cut off.
func TestRandomSchedulesFromAHandover(t *testing.T) {
	sizes := []size{{2, 3}, {3, 4}, {3, 5}, {4, 5}, {4, 6}, {5, 7}}
	partOfTheSeeds(8, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.heal()
			w.isolate(pick(w, w.machines...).id)
			for range 20 {
				pick(w, w.machines...).propose()
				w.run(w.upTo(pick(w, time.Millisecond, 200*time.Millisecond)))
			}
			w.endEra(1 + w.rand.IntN(size.members-size.signers))
			w.cut = [MaxMembers][MaxMembers]bool{}
			w.isolate(pick(w, w.machines...).id)
			randomSchedule(w)
		})
		if err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
}
