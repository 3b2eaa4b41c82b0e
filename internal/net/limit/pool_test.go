//go:build unix

package limit

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A fullPool has four places, in a process whose turns come only when the test says.
type fullPool struct {
	*crowdedSite
	t        *testing.T
	accepted chan *Conn
}

func runPool(t *testing.T, test func(*fullPool)) {
	synctest.Test(t, func(t *testing.T) {
		p := &fullPool{newCrowdedSite(4), t, make(chan *Conn, 1)}
		p.input.queue.looking = true
		go func() {
			for conn, err := p.listener.Accept(); err == nil; conn, err = p.listener.Accept() {
				p.accepted <- conn.(*Conn)
			}
		}()
		defer p.listener.Close()
		defer p.serveAll()
		test(p)
	})
}

func (p *fullPool) serveAll() {
	p.input.queue.mu.Lock()
	p.input.queue.call(p.input.queue.waiting)
	p.input.queue.mu.Unlock()
	synctest.Wait()
}

// silent returns a connection that has sent nothing, or nil if it is turned away.
func (p *fullPool) silent(from int) *Conn {
	_, far := net.Pipe()
	p.conns <- connFrom{far, from}
	time.Sleep(time.Millisecond)
	select {
	case conn := <-p.accepted:
		return conn
	default:
		return nil
	}
}

// send has a byte await its turn.
func (p *fullPool) send(conn *Conn) *Conn {
	conn.ahead = []chunk{{[]byte{0}, time.Now()}}
	go conn.Read(make([]byte, 1))
	synctest.Wait()
	return conn
}

func (p *fullPool) waiting(from int) *Conn { return p.send(p.silent(from)) }

func (p *fullPool) idle(from int) *Conn {
	conn := p.silent(from)
	conn.claim.serve()()
	return conn
}

// admit has a newcomer take the place of one connection, or be turned away if that is nil.
func (p *fullPool) admit(from int, inPlaceOf *Conn, isDelay bool) {
	p.t.Helper()
	p.input.TakeDelay(0)
	newcomer := p.silent(from)
	if (newcomer != nil) != (inPlaceOf != nil) || (inPlaceOf != nil && !inPlaceOf.closed) || p.connections.Used() != 4 {
		p.t.Fatalf("the newcomer has a place: %v; the pool has %d, and did not close the one that should have gone", newcomer != nil, p.connections.Used())
	}
	if delay, turnedAway := p.input.TakeDelay(time.Hour); (delay >= redialAfter) != isDelay || turnedAway != isDelay {
		p.t.Errorf("the delay is %v", delay)
	}
	if newcomer != nil {
		p.send(newcomer)
	}
}

func TestAFullPoolKeepsThoseWhoAwaitTheirTurns(t *testing.T) {
	runPool(t, func(p *fullPool) {
		for range 4 {
			p.waiting(1)
		}
		time.Sleep(time.Minute)
		p.admit(1, nil, true)
	})
}

func TestAWaitForATurnDoesNotUseUpAConnectionsSecond(t *testing.T) {
	runPool(t, func(p *fullPool) {
		served := p.waiting(1)
		time.Sleep(time.Minute)
		p.serveAll()
		for range 3 {
			p.waiting(1)
		}
		p.admit(1, nil, true)
		time.Sleep(stale)
		p.admit(1, served, false)
	})
}

func TestAFullPoolClosesIdleConnectionsAndThenStalledOnes(t *testing.T) {
	runPool(t, func(p *fullPool) {
		stalled, trickling := p.silent(1), p.silent(2)
		idle := p.idle(3)
		for range 5 {
			time.Sleep(stale / 4)
			p.send(trickling)
			p.serveAll()
		}
		p.waiting(4)
		p.admit(5, idle, false)
		p.admit(6, stalled, false)
		p.admit(7, trickling, false)
		p.admit(8, nil, true)
	})
}

func TestACallerWithMoreThanItsShareLosesItsNewest(t *testing.T) {
	runPool(t, func(p *fullPool) {
		slow := p.silent(2)
		p.waiting(1)
		newer, newest := p.waiting(1), p.waiting(1)
		time.Sleep(time.Minute)
		p.admit(1, nil, true) // and not in the place of the smaller caller's
		p.admit(3, newest, true)
		p.admit(4, slow, false)
		p.admit(5, newer, true)
	})
}

func TestAPoolInWhichNobodyWaitsTurnsNobodyAway(t *testing.T) {
	runPool(t, func(p *fullPool) {
		oldest := p.silent(1)
		for range 3 {
			p.silent(1)
		}
		p.admit(1, oldest, false)
	})
}

func TestAVoterStaysInThePublicPoolIfTheVotersIsFullOfWaiters(t *testing.T) {
	runPool(t, func(p *fullPool) {
		voters, first, second := NewBudget(1, 1), p.waiting(1), p.waiting(1)
		first.Keep(voters, first.caller)
		second.Keep(voters, second.caller)
		if _, turnedAway := p.input.TakeDelay(time.Hour); turnedAway || first.closed || second.closed || voters.Used() != 1 || p.connections.Used() != 1 {
			p.t.Errorf("the pools have %d voters and %d others", voters.Used(), p.connections.Used())
		}
	})
}
