package audit_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/slowlink"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// Nothing fails here, and nobody lies.
func TestAnAuditorOnATenMegabitLinkFindsTheBallotsUnavailable(t *testing.T) {
	bugtest.Heavy(t)
	const voters = 3000
	s := startSite(t, devnet.Config{Profile: "standard", Gateways: 1, Stakes: devnet.EqualStakes(3)})
	ctx := t.Context()
	id, _ := s.vote(spec(s.Network, 3, voters, 50*time.Second))
	poll := must(voting.New(s.honest).Open(ctx, id))
	ballots := make([][]byte, voters)
	for serial := range ballots {
		ballots[serial] = must(poll.Make(organising.New(s.honest).Issue(s.Treasury, id, uint32(serial), 1), []voting.Answer{{0}})).Data
	}
	var rush errgroup.Group
	rush.SetLimit(500)
	for _, data := range ballots {
		rush.Go(func() error {
			_, err := voting.New(s.honest).Cast(ctx, data)
			return err
		})
	}
	must(0, rush.Wait())
	batches := s.await(id, api.Stage_STAGE_COMPLETE).GetTurnout().GetBatches()
	if report := must(audit.Live(ctx, s.honest, id, audit.Options{})); !report.Established {
		t.Fatalf("the setup went wrong: %v", report.Checks)
	}

	// The whole poll is 100 MB, which takes this link 80 seconds. Each download may take longer than that.
	link := slowlink.New(10_000_000/8, http.DefaultTransport)
	slow := must(client.New(client.Config{Genesis: s.Genesis, Gateways: s.GatewayURLs(), HTTPClient: &http.Client{Transport: link}}))
	began := time.Now()
	report := must(audit.Live(ctx, slow, id, audit.Options{Timeout: 2 * time.Minute}))
	if !report.Established {
		t.Errorf("after %v and %d MB the verdict is %s: %d of %d ballots, in %d batches, could not be had, and %d members are named",
			time.Since(began).Round(time.Second), link.Received()/1e6, report.Verdict, len(report.UnavailableSerials), voters, batches, len(report.Signers))
	}
}

// The first gateway says that everything is gone. The audit has fetched nothing when it first hears so.
func TestAFullAuditPassesAtTwoMegabitsPastALiar(t *testing.T) {
	bugtest.Heavy(t)
	const voters = 200
	s := startSite(t, devnet.Config{Profile: "standard", Gateways: 1, Stakes: devnet.EqualStakes(5)})
	id, _ := s.vote(spec(s.Network, 5, voters, 3*time.Minute), make([]uint32, voters)...)
	s.await(id, api.Stage_STAGE_COMPLETE)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connect.NewErrorWriter().Write(w, r, rpc.Error(api.Refuse(api.Reason_REASON_GONE, "so I say")))
	}))
	defer liar.Close()

	link := slowlink.New(2_000_000/8, http.DefaultTransport)
	slow := must(client.New(client.Config{Genesis: s.Genesis, Gateways: append([]string{liar.URL}, s.GatewayURLs()...), HTTPClient: &http.Client{Transport: link}}))
	began := time.Now()
	report := must(audit.Live(t.Context(), slow, id, audit.Options{}))
	t.Logf("it took %v for %d MB", time.Since(began).Round(time.Second), link.Received()/1e6)
	if !report.Established {
		t.Errorf("the verdict is %s: %v", report.Verdict, report.Checks)
	}
}
