package admission

import (
	"container/list"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// turnLength is how many requests of one address go in before the next address's.
// A gateway's batches fit in a turn, and a flood holds nobody up for longer.
const turnLength = 256

// A queue is the requests at a door, by address. The zero value is empty.
type queue struct {
	turns   list.List // of *party; the first is having its turn
	parties map[limit.Caller]*party
}

// A party is the waiting requests of one address. It is never empty.
type party struct {
	caller limit.Caller
	turn   *list.Element
	served int       // in this turn
	places list.List // of *place
}

type place struct {
	party   *party
	element *list.Element // nil once it has left the queue
	called  chan struct{}
}

func (q *queue) empty() bool { return q.turns.Len() == 0 }

func (q *queue) push(caller limit.Caller) *place {
	if q.parties == nil {
		q.parties = map[limit.Caller]*party{}
	}
	p := q.parties[caller]
	if p == nil {
		p = &party{caller: caller}
		p.turn, q.parties[caller] = q.turns.PushBack(p), p
	}
	last := &place{party: p, called: make(chan struct{})}
	last.element = p.places.PushBack(last)
	return last
}

// pop takes the next place from a queue that is not empty.
func (q *queue) pop() *place {
	p := q.turns.Front().Value.(*party)
	if p.served++; p.served == turnLength {
		p.served = 0
		q.turns.MoveToBack(p.turn)
	}
	next := p.places.Front().Value.(*place)
	q.remove(next)
	return next
}

// remove reports whether the place was still in the queue.
func (q *queue) remove(gone *place) bool {
	if gone.element == nil {
		return false
	}
	p := gone.party
	p.places.Remove(gone.element)
	if gone.element = nil; p.places.Len() == 0 {
		q.turns.Remove(p.turn)
		delete(q.parties, p.caller)
	}
	return true
}
