package core

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// Some replicas miss a write, and then all stop. Each comes back as it was, blank with no floor, or restored with
// its floor, or is barred. Within the allowance the ledger must open with the write, and beyond it stay closed.
func TestBarsRestoresAndBlankDisksShareOneAllowance(t *testing.T) {
	sizes := []size{{2, 3}, {3, 4}, {3, 5}, {4, 5}, {4, 6}, {5, 7}}
	var within, beyond atomic.Int64
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.handshakes = w.chance(0.5)
			w.heal()
			for _, m := range w.machines {
				m.backups, m.oldFloors = []image{m.disk.versions[0]}, []cosign.Head{m.floor}
			}
			order := w.rand.Perm(size.members)
			for _, id := range order[size.signers:] {
				w.machines[id].crash()
			}
			w.run(3 * time.Second)
			if !w.machines[order[0]].commit(time.Second) {
				violated("the write was not made")
			}
			w.run(time.Second)
			confirmed := w.notary.cosigned

			var barred []int
			spoilt := w.rand.Perm(size.members)[:1+w.rand.IntN(size.signers)]
			for _, m := range w.machines {
				m.crash()
			}
			for _, id := range spoilt {
				switch m := w.machines[id]; {
				case len(barred) < size.members-size.signers && w.chance(0.4):
					barred = append(barred, id)
				case w.chance(0.6):
					m.swapDisk(m.backups[0])
					m.floor, m.restored, m.copied = m.oldFloors[0], true, true
				default:
					m.swapDisk(blankDisk)
					m.floor = cosign.Head{}
				}
			}
			rest := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(barred, m.id) })
			for _, m := range rest {
				m.barred = barred
				w.after(w.upTo(time.Second), m.boot)
			}
			w.run(6 * time.Second)
			allowed := len(spoilt) <= size.members/2
			for _, m := range rest {
				if m.open() != allowed || (allowed && !w.notary.extends(confirmed, m.disk.head)) {
					violated("with %v spoilt, replica %d has %d of %d leaves: %+v", spoilt, m.id, m.disk.head.N, confirmed.N, m.node.Status())
				}
			}
			if allowed {
				within.Add(1)
			} else {
				beyond.Add(1)
			}
		})
		if err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
	t.Logf("%d schedules were within the allowance, and %d beyond it", within.Load(), beyond.Load())
}

// The first to open must not shut the rest out. One keeper's word that a copy is old keeps all closed.
func TestANetworkThatIsCopiedWholeOpens(t *testing.T) {
	sizes := []size{{1, 1}, {2, 2}, {2, 3}, {3, 4}, {4, 5}, {4, 6}, {5, 7}}
	partOfTheSeeds(4, func(seed uint64) {
		size := sizes[seed%uint64(len(sizes))]
		w := size.world(seed)
		w.cosign(0)
		err := w.play(func(w *world) {
			w.heal()
			confirmed, declared := w.notary.cosigned, w.chance(0.3)
			for _, m := range w.machines {
				m.crash()
				m.restored, m.copied = true, !declared || m.id > 0
				w.after(w.upTo(time.Second), m.boot)
			}
			w.run(6 * time.Second)
			for _, m := range w.machines {
				if m.open() == declared || (m.open() && !w.notary.extends(confirmed, m.disk.head)) {
					violated("declared: %t, and replica %d has %d of %d leaves: %+v", declared, m.id, m.disk.head.N, confirmed.N, m.node.Status())
				}
			}
		})
		if err != nil {
			t.Errorf("%v; replay with -seed=%d -schedules=1: %v", size, seed, err)
		}
	})
}

func TestCopiesCountAsBlankOnlyOnceTheNetworkMayHaveRun(t *testing.T) {
	copied := &peerpb.Status{Term: 1, Blank: true, Copied: true}
	for name, c := range map[string]struct {
		first *peerpb.Status
		blank int
	}{
		"as founded":   {&peerpb.Status{Term: 1}, 0},
		"has voted":    {&peerpb.Status{Term: 2}, 2},
		"has an entry": {&peerpb.Status{Term: 1, Last: &peerpb.Position{Term: 1, Index: 1}}, 2},
		"is silent":    {nil, 2},
		"declared old": {&peerpb.Status{Term: 1, Blank: true}, 3},
	} {
		n := &Node{gate: &gate{answers: []*peerpb.Status{c.first, copied, copied}}}
		if blank := n.blankMembers(); len(blank) != c.blank {
			t.Errorf("%s: %v count as blank", name, blank)
		}
	}
}
