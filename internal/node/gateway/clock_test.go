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
func TestAGatewayClosesPollsByItsOwnClock(t *testing.T) {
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
	go g.trackLedger(g.ledger)
	g.learnTime()
	if ahead := g.ledger.Now().Sub(trueTime()); ahead.Abs() > time.Second {
		t.Errorf("polls are opened with the time %v ahead", ahead)
	}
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
