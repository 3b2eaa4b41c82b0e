package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A teller tells the true time, which is an hour behind this machine's, plus ahead.
type teller struct {
	apiconnect.UnimplementedLedgerServiceHandler
	genesis *genesis.Genesis
	number  uint32
	ahead   time.Duration
	inReach atomic.Bool
	// stallsUntil is when it first answers.
	stallsUntil time.Time
}

func trueTime() time.Time { return time.Now().Add(-time.Hour) }

func (r *teller) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	if !r.inReach.Load() {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "out of reach")
	}
	time.Sleep(time.Until(r.stallsUntil))
	id := r.genesis.ID()
	return &api.GetStatusResponse{Network: id[:], Replica: r.number, Leader: 1, Open: true, TimeMs: trueTime().Add(r.ahead).UnixMilli()}, nil
}

// A gateway starts with its clock an hour fast. For its first half second it reaches one replica of three.
func TestBugAGatewayClosesPollsByItsOwnClock(t *testing.T) {
	replicas := []*teller{{number: 1}, {number: 2}, {number: 3}}
	var handlers []http.Handler
	for _, replica := range replicas {
		_, handler := apiconnect.NewLedgerServiceHandler(replica, rpc.HandlerOptions())
		handlers = append(handlers, handler)
	}
	g := standIns(t, 2, handlers...)
	for _, replica := range replicas {
		replica.genesis = g.genesis
	}
	replicas[0].inReach.Store(true)
	time.AfterFunc(500*time.Millisecond, func() { replicas[1].inReach.Store(true); replicas[2].inReach.Store(true) })
	go g.learnTime()
	go g.trackLedger(g.ledger)

	// This is what fetch does with a poll that has half an hour to go.
	<-g.clockSet
	spec := &api.JobSpec{ClosesMs: trueTime().Add(30 * time.Minute).UnixMilli(), DecryptWindowMs: 60_000}
	p := &poll{id: 1, record: &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: spec}, Drawn: new(api.Drawn)}}
	g.step(func(now time.Time) {
		g.polls[1] = p
		g.openLane(now, p)
	})

	for limit := time.Now().Add(20 * time.Second); g.ledger.Now().Sub(trueTime()).Abs() > time.Second; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the clock was never put right")
		}
	}
	g.step(func(now time.Time) {
		if timely := g.lines.Arrive(now, 1); !timely || p.release != nil {
			t.Errorf("the clock is right now, and the poll closes in %v; a ballot is in time: %v; the poll is released: %v",
				time.UnixMilli(spec.ClosesMs).Sub(now).Round(time.Minute), timely, p.release != nil)
		}
	})
}

// An answer that was a second on its way shows the time only to within that, and this machine's clock is fast.
func TestASlowFirstAnswerDoesNotSetTheClock(t *testing.T) {
	t.Parallel()
	replica := &teller{number: 1, stallsUntil: time.Now().Add(time.Second)}
	replica.inReach.Store(true)
	_, handler := apiconnect.NewLedgerServiceHandler(replica, rpc.HandlerOptions())
	g := standIns(t, 1, handler)
	replica.genesis = g.genesis
	g.learnTime()
	if ahead := g.ledger.Now().Sub(trueTime()); ahead > time.Since(replica.stallsUntil)+10*time.Millisecond {
		t.Errorf("polls are opened with the time %v ahead", ahead)
	}
}

// A ballot reaches a gateway that has just started, before any replica has told it the time.
func TestAnEarlyArrivalIsJudgedByLedgerTime(t *testing.T) {
	for name, c := range map[string]struct {
		ahead, closesIn time.Duration
		timely          bool
	}{
		"a slow clock, after the close":  {2 * time.Hour, -10 * time.Minute, false},
		"a fast clock, before the close": {0, 10 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			replica := &teller{number: 1, ahead: c.ahead}
			_, handler := apiconnect.NewLedgerServiceHandler(replica, rpc.HandlerOptions())
			g := standIns(t, 1, handler)
			replica.genesis = g.genesis
			p := &poll{id: 1, fetched: make(chan struct{}), search: g.newSearch()}
			defer p.stop()
			g.polls[1] = p

			verdict := make(chan bool, 1)
			go func() {
				_, timely, err := g.arrive(t.Context(), 1)
				verdict <- timely && err == nil
			}()
			for arrived := false; !arrived; time.Sleep(time.Millisecond) {
				g.step(func(time.Time) { arrived = p.arrivals > 0 })
			}
			replica.inReach.Store(true)
			g.learnTime()

			spec := &api.JobSpec{ClosesMs: trueTime().Add(c.ahead + c.closesIn).UnixMilli(), DecryptWindowMs: 60_000}
			g.step(func(now time.Time) {
				p.record = &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: spec}, Drawn: new(api.Drawn)}
				g.openLane(now, p)
				close(p.fetched)
			})
			if timely := <-verdict; timely != c.timely {
				t.Errorf("the ballot is in time: %v", timely)
			}
		})
	}
}
