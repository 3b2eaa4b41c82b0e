package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// sittingOn returns a gateway whose replica answers no question on a poll, and the polls that it is asked about.
func sittingOn(t *testing.T) (*gateway, *sync.Map) {
	asked := new(sync.Map)
	g := standIns(t, 1, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetJobProcedure,
		func(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
			asked.Store(request.Id, true)
			<-ctx.Done()
			return nil, ctx.Err()
		}))
	close(g.clockSet)
	return g, asked
}

func awaitAsked(t *testing.T, asked *sync.Map, id uint64) {
	t.Helper()
	for end := time.Now().Add(callTimeout * 2 / 3); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if _, ok := asked.LoadAndDelete(id); ok {
			return
		}
	}
	t.Fatalf("the ledger was not asked about poll %d", id)
}

var aStranger, aVoter = limit.Remote("192.0.2.1:1"), limit.Remote("192.0.2.2:1")

func TestAStrangersFalsePollsHoldUpNoTrueOne(t *testing.T) {
	g, asked := sittingOn(t)
	g.step(func(time.Time) {
		for id := range uint64(4 * maxSearches) {
			g.seekFor(aStranger, 1000+id)
		}
		if len(g.polls) > maxSearches {
			t.Errorf("the stranger has %d polls looked up at once", len(g.polls))
		}
		g.seek(1)
		if _, err := g.seekFor(aVoter, 2); err != nil {
			t.Errorf("another caller got %v", err)
		}
	})
	awaitAsked(t, asked, 1)
	awaitAsked(t, asked, 2)
}

func TestAReplicasFalsePollsHoldUpNoVoter(t *testing.T) {
	g, asked := sittingOn(t)
	g.step(func(time.Time) {
		for id := range uint64(maxFetching) {
			g.seek(1000 + id)
		}
	})
	for id := range uint64(maxFetching) {
		awaitAsked(t, asked, 1000+id)
	}
	g.step(func(time.Time) {
		g.seek(1)
		g.seekFor(aVoter, 1)
	})
	awaitAsked(t, asked, 1)
}

func TestAStrangerWhoNamesAPollFirstCannotHaveItForgotten(t *testing.T) {
	g, asked := sittingOn(t)
	g.step(func(time.Time) { g.seekFor(aStranger, 1) })
	awaitAsked(t, asked, 1)
	g.step(func(time.Time) {
		g.seek(1)
		for id := range uint64(maxSearches) {
			g.seekFor(aStranger, 1000+id)
		}
		g.seekFor(aVoter, 2) // the stranger's oldest gives way
	})
	awaitAsked(t, asked, 1)
}

// The replica answers truly that there is no such poll. By the time that is heard a ballot for it has come, so there may be.
func TestABallotIsNotRefusedOnAnAnswerFromBeforeItCame(t *testing.T) {
	asked, answers := new(sync.Map), make(chan api.Reason, 2)
	g := standIns(t, 1, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetJobProcedure,
		func(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
			asked.Store(request.Id, true)
			select {
			case reason := <-answers:
				return nil, rpc.Error(api.Refuse(reason, "as it stands"))
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}))
	close(g.clockSet)
	g.step(func(time.Time) { g.seekFor(aStranger, 1) })
	awaitAsked(t, asked, 1)
	refusal := make(chan error, 1)
	go func() {
		_, _, err := g.arrive(t.Context(), 1)
		refusal <- err
	}()
	for waiting := false; !waiting; time.Sleep(time.Millisecond) {
		g.step(func(time.Time) { waiting = g.polls[1].arrivals > 0 })
	}
	answers <- api.Reason_REASON_NOT_FOUND
	answers <- api.Reason_REASON_GONE
	if err := <-refusal; api.ReasonOf(err) != api.Reason_REASON_GONE {
		t.Errorf("the ballot got %v, and not the later answer", err)
	}
}

// A replica whose disk has just hung passes its probes, and cannot answer for a poll that has had its key since.
func TestAPollIsFetchedPastAReplicaThatKeepsItWaiting(t *testing.T) {
	var g *gateway
	var asked atomic.Int32
	second := make(chan struct{}, 1)
	replica := http.NewServeMux()
	replica.Handle(apiconnect.LedgerServiceGetStatusProcedure, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetStatusProcedure,
		func(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
			network := g.genesis.ID()
			return &api.GetStatusResponse{Network: network[:], Open: true, Leader: 1}, nil
		}))
	replica.Handle(apiconnect.LedgerServiceGetJobProcedure, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetJobProcedure,
		func(context.Context, *api.GetJobRequest) (*api.GetJobResponse, error) {
			reason := api.Reason_REASON_GONE
			if asked.Add(1) == 1 {
				select {
				case <-second:
				case <-time.After(unreadyAfter * 9 / 10):
					reason = api.Reason_REASON_NOT_FOUND
				}
			} else {
				sleep.Wake(second)
			}
			return nil, rpc.Error(api.Refuse(reason, "no"))
		}))
	g = standIns(t, 1, replica, replica)
	close(g.clockSet)
	if _, err := g.fetchProved(t.Context(), 1); api.ReasonOf(err) != api.Reason_REASON_GONE {
		t.Errorf("no other replica was asked, and the answer is %v", err)
	}
}
