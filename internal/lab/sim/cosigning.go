package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
)

// cosignPatience is how long a call waits for its leaves to be signed.
const cosignPatience = 5 * time.Second

func (r *replica) startCosigning() {
	signature := func(replica int, head cosign.Head) []byte { return append(head.Hash[:8], byte(replica)) }
	r.cosigner = cosign.New(cosign.Config{
		Self: r.index, Replicas: len(r.w.replicas), Signers: r.w.genesis.Signers,
		Sign: func(head cosign.Head) []byte { return signature(r.index, head) },
		Verify: func(replica int, head cosign.Head, got []byte) bool {
			return bytes.Equal(got, signature(replica, head))
		},
		Extends: func(earlier, _ cosign.Head) bool { return r.ledger.roots[earlier.N] == earlier.Hash },
	}, r.disk.floor)
	r.firstFloor = r.disk.floor
}

// mark holds a head back while the replica is at the gate.
func (r *replica) mark(head cosign.Head) {
	r.heldMark = &head
	r.cosign()
}

func (r *replica) cosign() {
	if r.heldMark != nil && r.open() {
		r.cosigner.Mark(*r.heldMark)
		r.heldMark = nil
	}
	out := r.cosigner.Output()
	if out.Floor != nil {
		r.syncFloor(func() {
			r.disk.floor = *out.Floor
			r.cosigner.Synced()
			r.cosign()
		})
	}
	if out.Message != nil {
		r.tellAll(func(peer *replica) {
			peer.cosigner.Receive(r.index, *out.Message)
			peer.cosign()
		})
	}
	for _, fault := range out.Faults {
		r.w.stop("%s finds fault with replica %d: %v", r.name, fault.From+1, fault.Err)
	}
	latest, _ := r.cosigner.Latest()
	if uint64(latest.Head.N) <= r.cosigned {
		return
	}
	r.cosigned = uint64(latest.Head.N)
	r.w.observe(r)
	r.provers = slices.DeleteFunc(r.provers, func(waiting func() bool) bool { return !waiting() })
	r.notify()
	r.draw()
}

// syncFloor notes the last committed entry in the floor. The gate opens on no log that ends before it.
func (r *replica) syncFloor(then func()) {
	entry, term := r.status.Committed, r.status.SettledTerm
	r.syncKeys(r.chore(&r.floorSyncs, func() {
		r.disk.floorEntry, r.disk.floorTerm = max(r.disk.floorEntry, entry), max(r.disk.floorTerm, term)
		then()
	}))
}

// prove replies once Q replicas have signed for some leaves.
func prove[T any](r *replica, leaves []uint64, answer T, reply func(T, error)) {
	waiting := func() bool {
		if len(leaves) > 0 && slices.Max(leaves) >= r.cosigned {
			return true
		}
		reply(answer, nil)
		return false
	}
	if waiting() {
		var none T
		r.provers = append(r.provers, waiting)
		r.after(cosignPatience, func() { reply(none, errUnavailable) })
	}
}
