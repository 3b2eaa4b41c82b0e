package operator_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// A stuckWatch shows no change after some revision, and is honest in all else.
type stuckWatch struct {
	apiconnect.LedgerServiceClient
	revision uint64
}

func (s stuckWatch) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	return rewriteWatch(ctx, s.LedgerServiceClient, request, out, func(response *api.WatchJobsResponse) {
		response.Updates = slices.DeleteFunc(response.Updates, func(u *api.WatchJobsResponse_Update) bool { return u.Job.Revision > s.revision })
	})
}

func movable(spec *api.JobSpec) { spec.EarliestCloseMs = time.Now().Add(5 * time.Second).UnixMilli() }

func (r *rig) closeSoon(p *bubble.Poll) {
	p.Closes = time.Now().Add(4 * time.Second)
	move := &api.Move{Job: p.ID, Number: 1, ClosesMs: p.Closes.UnixMilli()}
	surely(r.Ledger.Write(r.Context(), r.Treasury, &api.Write{Action: &api.Write_Move{Move: move}}, nil))
}

func TestMembersAndObserversFollowAMovedClose(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		p, observer := r.voted(time.Hour, movable), observing.New(r.Client).NewObserver()
		defer observer.Close()
		observed := make(chan time.Time, 1)
		go func() {
			surely(observer.Await(r.Context(), p.ID))
			observed <- time.Now()
		}()
		time.Sleep(2 * time.Second)
		r.closeSoon(p)
		time.Sleep(time.Until(p.Closes))
		if count := r.did("prepare", r.Operators...); count != 3 {
			t.Errorf("%d shares are prepared at the new close", count)
		}
		result := p.Result()
		r.wantCounted(result)
		// Fetching the record and the slices only now would take two more calls of 40 ms.
		if late := (<-observed).Sub(time.UnixMilli(result.Job.Final.TimeMs)); late > 80*time.Millisecond {
			t.Errorf("the observer had the result %v after the end", late)
		}
	})
}

func TestAWatchCannotHideAMovedClose(t *testing.T) { hideAMovedClose(t, bubble.Config{}, movable) }

// Each member hears at its next heartbeat, within ten seconds. Hardly ever do all twelve hear within six.
func TestBugAWatchHidesAMovedCloseThroughAShortWindow(t *testing.T) {
	if bugtest.Open(t, `poll 1 failed: DecryptionTimeout`) {
		return
	}
	hideAMovedClose(t, bubble.Config{Operators: 12}, func(spec *api.JobSpec) {
		movable(spec)
		spec.Threshold, spec.DecryptWindowMs = spec.Committee, 2000
	})
}

func hideAMovedClose(t *testing.T, config bubble.Config, edit func(*api.JobSpec)) {
	inEdition3(t, config, 0, func(t *testing.T, r *rig) {
		p := r.voted(time.Hour, edit)
		defer r.misleadOperators(func(behind apiconnect.LedgerServiceClient) apiconnect.LedgerServiceHandler {
			return stuckWatch{behind, r.job(p).Revision}
		})()
		time.Sleep(2 * time.Second)
		r.closeSoon(p)
		r.wantCounted(p.Result())
	})
}

// misleadOperators restarts them, with one liar as the only replica that they know.
func (r *rig) misleadOperators(liar func(behind apiconnect.LedgerServiceClient) apiconnect.LedgerServiceHandler) (stop func() error) {
	replica, host := r.Genesis.Replicas[0], r.Net.NewHost()
	http := transport.Dialer{Network: host.Dial}.Client(ed25519.PublicKey(replica.Key))
	behind := apiconnect.NewLedgerServiceClient(http, "https://"+replica.Address, rpc.ClientOptions())
	_, handler := apiconnect.NewLedgerServiceHandler(liar(behind), rpc.HandlerOptions())
	server := transport.NewServer(handler, surely(r.Replicas[0].Identity()))
	r.ledgers = []string{"127.254.0.1:7400"}
	go server.ServeTLS(surely(host.Listen(r.ledgers[0])), "", "")
	for _, node := range r.Operators {
		node.Restart()
	}
	return server.Close
}
