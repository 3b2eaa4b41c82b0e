package bubble_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func TestAStrangersMissingBlobsMakeNoOtherDownloadWait(t *testing.T) {
	bubble.Run(t, bubble.Config{Replicas: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *bubble.Network) {
		ended, open := n.Request(n.Spec(10*time.Second)), n.Request(n.Spec(time.Hour))
		must(ended.Vote(0, voting.Answer{1}))
		ended.Result()
		timeAnAudit := func() time.Duration {
			began := time.Now()
			must(audit.Live(n.Context(), n.NewClient(), ended.ID, audit.Options{}))
			return time.Since(began)
		}
		quiet := timeAnAudit()

		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		stranger := apiconnect.NewLedgerServiceClient(n.NewHTTPClient(), n.Genesis.Gateways[0].URL)
		for i := range 200 {
			calls.Go(func() {
				missing := sha256.Sum256(fmt.Append(nil, i))
				for sleep.For(ctx, 100*time.Millisecond) == nil {
					stranger.GetBlobs(ctx, &api.GetBlobsRequest{Job: open.ID, Hashes: [][]byte{missing[:]}})
				}
			})
		}
		time.Sleep(time.Second)
		if busy := timeAnAudit(); busy > 2*quiet+time.Second {
			t.Errorf("an audit took %v beside one stranger, and %v before", busy, quiet)
		}
	})
}
