package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// With a turn each, a far gateway confirmed fewer guesses in a second than it took ballots.
func TestVotersWhoConfirmAGuessWaitForNoTurn(t *testing.T) {
	const voters = 2*costlyCalls + 1
	for _, challenge := range [][]byte{nil, make([]byte, records.ChallengeSize)} {
		var asked atomic.Int32
		ctx, allAsked := context.WithTimeout(t.Context(), relayTimeout*2/3)
		replica := connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceListJobsProcedure, func(context.Context, *api.ListJobsRequest) (*api.ListJobsResponse, error) {
			if asked.Add(1) == voters {
				allAsked()
			}
			<-ctx.Done()
			return new(api.ListJobsResponse), nil
		})
		public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, standIns(t, 1, replica)), rpc.ClientOptions())
		var asking sync.WaitGroup
		for range voters {
			asking.Go(func() {
				public.ListJobs(ctx, &api.ListJobsRequest{Roll: 1, UnsealedSinceMs: time.Now().UnixMilli(), Challenge: challenge})
			})
		}
		if asking.Wait(); ctx.Err() != context.Canceled {
			t.Errorf("with a challenge of %d bytes, the replica never had all of the questions at once", len(challenge))
		}
		allAsked()
	}
}

func TestAShortageOfVotersMemoryIsADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimits(Config{Line: 64})
		for caller := range 200 {
			l.polls.Memory.Hold(limit.Remote(fmt.Sprintf("10.0.0.%d:1", caller)), func() {}).Grow(8 * mib)
			time.Sleep(10 * time.Millisecond)
		}
		if delay, _ := l.takeDelay(0, false); delay < time.Second {
			t.Errorf("newcomers have been losing their room for over a second, and the delay is %v", delay)
		}
	})
}
