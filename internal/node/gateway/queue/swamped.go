package queue

// At a swamped gateway each voter has stubs in many gateways' lines. Room for all of those would bring as many uploads, and no pause
// would slow anybody down. Room for a fixed few would starve a large gateway's ballots. So it goes by how much the gateway reads.

const (
	// roomEvery is how many requests pay for one offer of room.
	roomEvery = 8
	// overdueBursts may wait for a shard before an upload is refused.
	overdueBursts = 8
)

type ration struct {
	// unspent counts the requests that have yet to pay for room.
	unspent int
	// served has the polls that have had room in this period. Any other needs no requests, so a crowd cannot shut it out.
	served map[uint64]bool
}

// Read notes that the gateway has read a stub or an upload.
func (q *Queue[T]) Read() { q.ration.unspent = min(q.ration.unspent+1, roomEvery*q.cfg.Burst/4) }

// Offer is [Queue.HasRoom] for a voter who is about to be told.
func (q *Queue[T]) Offer(p Poll) bool {
	r, isSwamped := &q.ration, q.cfg.Swamped()
	if !isSwamped && q.HasRoom(p) {
		return true
	}
	// One that is only behind has the ration too. Or a large poll, whose voters ask first, would get a fixed few places while small polls' uploads took the rest.
	isPaid := r.unspent >= roomEvery || (isSwamped && !r.served[p.ID])
	if !isPaid || !q.hasPlace(p) {
		return false
	}
	if r.served == nil {
		r.served = map[uint64]bool{}
	}
	r.served[p.ID], r.unspent = true, max(0, r.unspent-roomEvery)
	return true
}

// takesOverdue lets uploads pass their poll's share. To refuse one would have its voter wait in line twice more: with a stub, and with the next upload.
func (q *Queue[T]) takesOverdue(p Poll) bool {
	return q.cfg.Swamped() && q.barred[p.ID] == 0 && q.Waiting(p.Shard) < overdueBursts*q.cfg.Burst
}
