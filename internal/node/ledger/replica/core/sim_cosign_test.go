package core

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
)

// With a notary, every machine runs the real cosign.Cosigner above its Node. The
// simulated log has a leaf for each command, and a signature is its signer and its head.

// A notary sees every signature that leaves a machine.
type notary struct {
	signers int
	// liars has a bit for each member that is taken to sign everything.
	liars uint
	// lazyFloors is a weakening: a floor counts as synced some time before it is.
	lazyFloors bool

	parents  map[cosign.Head]cosign.Head
	signedBy map[cosign.Head]uint
	cosigned cosign.Head // the longest that has enough signatures
}

func (w *world) cosign(liars uint) {
	w.notary = &notary{signers: w.signers, liars: liars, parents: map[cosign.Head]cosign.Head{}, signedBy: map[cosign.Head]uint{}}
}

// grow returns the head after one more leaf. The digest stands for all that came before.
func (n *notary) grow(head cosign.Head, digest uint64) cosign.Head {
	next := cosign.Head{N: head.N + 1}
	binary.BigEndian.PutUint64(next.Hash[:], digest)
	n.parents[next] = head
	return next
}

func (n *notary) extends(earlier, later cosign.Head) bool {
	for later.N > earlier.N {
		later = n.parents[later]
	}
	return later == earlier
}

const forked = "two conflicting checkpoints are cosigned"

// witness counts a signature whether or not anybody gathers it.
func (n *notary) witness(member int, head cosign.Head) {
	n.signedBy[head] |= 1 << member
	switch {
	case bits.OnesCount(n.signedBy[head]|n.liars) < n.signers:
	case n.extends(n.cosigned, head):
		n.cosigned = head
	case !n.extends(head, n.cosigned):
		violated("%s, of %d and %d leaves", forked, n.cosigned.N, head.N)
	}
}

func signatureOf(member int, head cosign.Head) []byte {
	return append([]byte{byte(member), byte(head.N), byte(head.N >> 8)}, head.Hash[:8]...)
}

func (m *machine) startCosigner() {
	n := m.w.notary
	m.cosigner = cosign.New(cosign.Config{
		Self:     m.id,
		Replicas: len(m.w.machines),
		Signers:  n.signers,
		Sign:     func(head cosign.Head) []byte { return signatureOf(m.id, head) },
		Verify: func(member int, head cosign.Head, signature []byte) bool {
			return bytes.Equal(signature, signatureOf(member, head))
		},
		Extends: n.extends,
	}, m.floor)
}

// log adds an applied entry to the simulated log, and marks its head if it is a tick.
func (m *machine) log(im *image, e Entry) {
	if len(e.Command) > 0 {
		im.head = m.w.notary.grow(im.head, im.digest)
	} else {
		m.cosigner.Mark(im.head)
	}
}

// keepInTouch takes one barrier at a time, as the real driver does. With no liar about, no
// pause, cut or slow disk may then show a rival, which stepCosigner would see as a fault.
func (m *machine) keepInTouch(reads []Outcome) {
	for _, read := range reads {
		if read.ID != m.touch {
			continue
		}
		m.touch = 0
		if read.Err == nil {
			m.cosigner.CaughtUp(m.disk.head)
		}
	}
	m.node.SetAstray(m.cosigner.Rival() != nil)
}

func (m *machine) stepCosigner() {
	w, out := m.w, m.cosigner.Output()
	if out.Floor != nil {
		m.syncFloor(*out.Floor)
	}
	if len(out.Faults) > 0 && !w.judge.lies {
		violated("replica %d finds fault with honest replica %d: %v", m.id, out.Faults[0].From, out.Faults[0].Err)
	}
	if out.Message == nil {
		return
	}
	for _, signature := range out.Message.Signatures {
		w.notary.witness(m.id, signature.Head)
	}
	for _, peer := range w.machines {
		if peer != m && !w.cut[m.id][peer.id] && !w.chance(w.weather.loss) {
			w.after(w.oneWay(), func() { peer.step(func(*Node) { peer.cosigner.Receive(m.id, *out.Message) }) })
		}
	}
}

// syncFloor has a floor reach the disk at one moment, and be reported at a later one.
func (m *machine) syncFloor(head cosign.Head) {
	w := m.w
	m.node.SyncingFloor(uint64(head.N))
	m.floorEntries[head] = Position{m.node.Status().SettledTerm, m.node.Status().Committed}
	synced := func(n *Node) {
		n.SyncingFloor(0)
		m.cosigner.Synced()
	}
	if w.notary.lazyFloors {
		m.later(0, synced)
		m.later(time.Second, func(*Node) { m.floor = head })
		return
	}
	m.afterDisk(&m.floorHangs, func(*Node) {
		m.floor = head
		m.later(w.delay(w.weather.diskDelay), synced)
	})
}

// restoreKeys stops a machine, and gives it the floor from a backup.
func (m *machine) restoreKeys() {
	m.crash()
	m.floor = pick(m.w, append(m.oldFloors, cosign.Head{})...)
	m.w.tracef("restore the keys of %d, with a floor of %d", m.id, m.floor.N)
}

// requireCheckpoints waits for every replica to hold one of all that it has applied.
func (w *world) requireCheckpoints() {
	for _, m := range w.machines {
		applied := m.disk.head
		covered := func() bool {
			latest, ok := m.cosigner.Latest()
			return ok && latest.Head.N >= applied.N
		}
		if !w.runUntil(2*time.Second, covered) {
			violated("replica %d has no checkpoint of its %d leaves; its floor is at %d", m.id, applied.N, m.floor.N)
		}
	}
}
