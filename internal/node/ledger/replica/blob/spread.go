package blob

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// A push is overdue, and its blobs are offered to other peers too, once it has
	// taken thrice what the quickest peer usually does, within these bounds. A
	// fixed time would send everything twice just when all peers are busy.
	minPatience = 30 * time.Millisecond
	maxPatience = 250 * time.Millisecond
	pushRetry   = 50 * time.Millisecond
)

// A put is a blob on its way to the peers. Its counts are under the spreader's lock.
type put struct {
	hash Hash
	data []byte
	// done gets the outcome, and left is closed when nobody waits for it any more.
	done chan error
	left chan struct{}

	needed   int  // acknowledgements to go
	offers   int  // how many more peers may take it
	takenBy  uint // a bit for each member that has it, or is being sent it
	storedBy uint // and for each that has it
	settled  bool // left is closed
	asking
}

func (p *put) finish(err error) {
	select {
	case p.done <- err:
	default:
	}
}

func (p *put) finishIfDone() {
	if p.needed <= 0 && p.wanted <= 0 {
		p.finish(nil)
	}
}

// A spreader gets each blob to enough peers. It offers it to all, and the first
// with a push to spare take it, so a peer is sent only as much as it keeps up with.
type spreader struct {
	send  func(ctx context.Context, member int, batch []*parcel) error
	lanes []*lane

	mu   sync.Mutex
	turn int // the lane that hears first of the next offer
}

// A lane leads to one peer.
type lane struct {
	member  int
	offered chan struct{}

	queue   []*put
	usual   time.Duration // a moving average of its successful pushes
	failing bool          // its latest push to end did not succeed
}

func newSpreader(members []int, send func(context.Context, int, []*parcel) error) *spreader {
	s := &spreader{send: send}
	for _, member := range members {
		s.lanes = append(s.lanes, &lane{member: member, offered: make(chan struct{}, 1)})
	}
	return s
}

func (s *spreader) run(ctx context.Context) {
	var running sync.WaitGroup
	for _, l := range s.lanes {
		for range pushesInFlight {
			running.Go(func() {
				for await(ctx, l.offered) == nil {
					if batch := s.take(l); len(batch) > 0 && s.push(ctx, l, batch) != nil {
						sleep.For(ctx, pushRetry)
					}
				}
			})
		}
	}
	running.Wait()
}

// spread returns once the peers that make a majority with this replica have a
// blob, and its question is answered. The rest are sent it if toAll is set and they
// are free to take it by then.
//
// It gives up only on peers that fail. If it gave up on slow ones, a burst that
// they need longer for would be sent again and again, and never be confirmed.
func (s *spreader) spread(ctx context.Context, hash Hash, data []byte, toAll bool, question Question) error {
	majority := (len(s.lanes) + 1) / 2
	if majority == 0 {
		return nil
	}
	p := &put{hash: hash, data: data, done: make(chan error, 1), left: make(chan struct{}), needed: majority, offers: majority}
	if question.Want > 0 {
		p.asking = asking{Question: question, wanted: question.Want, asks: question.Want + question.Spares}
	}
	if toAll {
		p.offers = len(s.lanes)
	}
	s.mu.Lock()
	s.turn++
	for i := range s.lanes {
		l := s.lanes[(s.turn+i)%len(s.lanes)]
		l.queue = append(l.queue, p)
		sleep.Wake(l.offered)
	}
	s.mu.Unlock()

	defer s.settle(p)
	for {
		select {
		case err := <-p.done:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(putTimeout):
			if s.working() < max(majority, question.Want) {
				return core.ErrNoLeader
			}
		}
	}
}

// working counts the peers that take pushes, however slowly. A push that makes no
// progress soon fails.
func (s *spreader) working() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.lanes {
		if !l.failing {
			count++
		}
	}
	return count
}

// settle also shortens the queues of peers that have stopped taking from them.
func (s *spreader) settle(p *put) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.settled = true
	close(p.left)
	for _, l := range s.lanes {
		for len(l.queue) > 0 && l.queue[0].settled {
			l.pop()
		}
	}
}

func (l *lane) pop() *put {
	p := l.queue[0]
	l.queue[0] = nil
	l.queue = l.queue[1:]
	return p
}

// take begins a push, unless nothing is on offer.
func (s *spreader) take(l *lane) (batch []*parcel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bit := uint(1) << l.member
	for size := 0; size < pushBytes && len(l.queue) > 0; {
		p := &parcel{put: l.pop(), member: l.member}
		p.copy = p.offers > 0 && p.takenBy&bit == 0
		p.ask = p.asks > 0 && p.askedOf&bit == 0
		if p.settled || !(p.copy || p.ask) {
			continue
		}
		if p.copy {
			p.offers--
		}
		if p.ask {
			p.asks--
			p.askedOf |= bit
		}
		p.takenBy |= bit
		batch = append(batch, p)
		size += len(p.data) + len(p.Text) + putOverhead
	}
	if len(l.queue) > 0 {
		sleep.Wake(l.offered)
	}
	return batch
}

// push sends a batch, and offers it again if that is overdue or fails.
func (s *spreader) push(ctx context.Context, l *lane, batch []*parcel) error {
	began := time.Now()
	overdue := time.AfterFunc(s.patience(), func() { s.offerAgain(batch, 1) })
	err := s.send(ctx, l.member, batch)
	offered := !overdue.Stop()
	if err == nil {
		s.acknowledge(l, batch, time.Since(began))
		return nil
	}
	s.mu.Lock()
	l.failing = true
	for _, p := range batch {
		p.takenBy &^= 1 << l.member
		if p.ask {
			p.askedOf &^= 1 << l.member
		}
	}
	s.mu.Unlock()
	if offered {
		s.offerAgain(batch, 0) // to this peer; the others have had their offer
	} else {
		s.offerAgain(batch, 1)
	}
	return err
}

func (s *spreader) patience() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	patience := maxPatience
	for _, l := range s.lanes {
		patience = min(patience, 3*l.usual)
	}
	return max(patience, minPatience)
}

func (s *spreader) acknowledge(l *lane, batch []*parcel, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.failing = false
	l.usual += (took - l.usual) / 4
	for _, p := range batch {
		if p.storedBy&(1<<l.member) == 0 {
			p.storedBy |= 1 << l.member
			p.needed--
		}
		p.finishIfDone()
		if p.ask {
			s.awaitAnswer(p)
		}
	}
}

// offerAgain lets so many more peers take the blobs, and others be asked their questions.
func (s *spreader) offerAgain(batch []*parcel, more int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range batch {
		if p.copy {
			p.offers += more
		}
		p.replace()
	}
	s.requeue(batch)
}

// requeue puts blobs at the head of every queue. The caller holds the lock.
func (s *spreader) requeue(batch []*parcel) {
	var awaited []*put
	for _, p := range batch {
		if !p.settled {
			awaited = append(awaited, p.put)
		}
	}
	for _, l := range s.lanes {
		l.queue = slices.Insert(l.queue, 0, awaited...)
		sleep.Wake(l.offered)
	}
}
