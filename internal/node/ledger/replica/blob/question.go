package blob

import (
	"errors"
	"time"
)

// ErrDeclined means that too few peers were left who might answer a question.
var ErrDeclined = errors.New("replica: too few peers would answer for the blob")

// A Question goes with a blob to the first peers that take it, so that their
// answers cost no round trip of their own. The zero value asks nothing.
type Question struct {
	Text []byte
	// Want is how many peers must give an answer that is accepted.
	Want int
	// Spares is how many more are asked from the start, so that a slow one costs no time.
	Spares int
	// Patience is how long a peer that has the blob gets before another is asked too.
	Patience time.Duration
	// Accept judges a peer's answer, which is empty if it declined or was lost. It
	// is called at most once for each peer, and may be after the put has returned.
	Accept func(member int, answer []byte) bool
}

// asking is the part of a put that concerns its question. It is under the spreader's lock.
type asking struct {
	Question
	wanted   int  // answers to go
	asks     int  // how many more peers may be asked
	askedOf  uint // a bit for each member that is being asked, or has been
	answered uint // and for each that has answered, well or badly
}

// A parcel is a put on its way to one peer.
type parcel struct {
	*put
	member int
	// copy is set if it has used one of the put's offers, and ask if one of its asks.
	copy, ask bool
	// replaced is set once another peer may be asked in this one's place.
	replaced bool
}

// replace lets another peer be asked in a parcel's place, once. The caller holds
// the lock, and must queue the put again.
func (p *parcel) replace() {
	if p.ask && !p.replaced {
		p.replaced = true
		p.asks++
	}
}

// awaitAnswer starts the patience for a parcel that its peer has stored.
func (s *spreader) awaitAnswer(p *parcel) {
	go func() {
		select {
		case <-p.left:
			return
		case <-time.After(p.Patience):
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.answered&(1<<p.member) == 0 {
			p.replace()
			s.requeue([]*parcel{p})
		}
	}()
}

// answer takes a peer's answer to a parcel's question, or nil if none will come.
func (s *spreader) answer(p *parcel, answer []byte) {
	s.mu.Lock()
	settled := p.settled
	s.mu.Unlock()
	if settled {
		return
	}
	accepted := p.Accept(p.member, answer)

	s.mu.Lock()
	defer s.mu.Unlock()
	p.answered |= 1 << p.member
	if accepted {
		p.wanted--
		p.finishIfDone()
		return
	}
	p.replace()
	s.requeue([]*parcel{p})
	if s.mayAnswer(p.put) < p.wanted {
		p.finish(ErrDeclined)
	}
}

// mayAnswer counts the working peers that have yet to answer. The caller holds the lock.
func (s *spreader) mayAnswer(p *put) (count int) {
	for _, l := range s.lanes {
		if !l.failing && p.answered&(1<<l.member) == 0 {
			count++
		}
	}
	return count
}
