package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A carrier's phones share an address, and with it an allowance.
func TestPagesCostNoAllowance(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(1), Flags: func(node *devnet.Node) []string {
		if node.Kind != devnet.Gateway {
			return nil
		}
		return []string{"--rate", "0.001", "--client-header", "X-Forwarded-For"} // one request, and then none
	}})
	get := func(path string) (status int, body string) {
		request, _ := http.NewRequest(http.MethodGet, network.GatewayURLs()[0]+path, nil)
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		data, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(data)
	}
	for range 3 {
		_, page := get("/vote")
		script := regexp.MustCompile(`/static/\w+/vote.js`).FindString(page)
		if status, _ := get(script); script == "" || status != http.StatusOK {
			t.Fatalf("got status %d for the script of this page: %.200s", status, page)
		}
	}
	for i, limited := range []bool{false, true} {
		if status, _ := get("/cast"); (status == http.StatusTooManyRequests) != limited {
			t.Errorf("call %d got status %d", i+1, status)
		}
	}
}

func TestBallotsForUnknownPollsUseUpOnlyTheirSendersShare(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(1), Flags: func(node *devnet.Node) []string {
		if node.Kind != devnet.Gateway {
			return nil
		}
		return []string{"--client-header", "X-Forwarded-For"}
	}})
	var polls atomic.Uint64
	cast := func(from string) (status int) {
		pass := ballot.Credential{Terms: ballot.Terms{Job: polls.Add(1), Weight: 1}}
		request, _ := http.NewRequest(http.MethodPost, network.GatewayURLs()[0]+"/cast", bytes.NewReader(pass.Bytes()))
		request.Header.Set("X-Forwarded-For", from)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Error(err)
			return http.StatusTooManyRequests
		}
		defer response.Body.Close()
		io.Copy(io.Discard, response.Body)
		if response.Header.Get("Strict-Transport-Security") == "" {
			t.Error("there is no HSTS")
		}
		return response.StatusCode
	}
	var flood sync.WaitGroup
	var refused atomic.Bool
	for range 32 {
		flood.Go(func() {
			for !refused.Load() && polls.Load() < 20_000 {
				if cast("192.0.2.1") == http.StatusTooManyRequests {
					refused.Store(true)
				}
			}
		})
	}
	flood.Wait()
	if status := cast("192.0.2.2"); !refused.Load() || status != http.StatusNotFound {
		t.Errorf("the flood was refused: %v; then another address got status %d", refused.Load(), status)
	}
}

func TestAVoterOpensAPollWhateverItsAddressHasUsed(t *testing.T) {
	f := openAt(t, time.Hour, time.Minute, func(node *devnet.Node) []string {
		if node.Kind != devnet.Gateway || node.Index == 0 {
			return nil
		}
		return []string{"--rate", "0.001"}
	})
	_, err := f.cast(1, f.ballot(0, 0)) // so it knows the poll
	f.must(err)
	ledger := apiconnect.NewLedgerServiceClient(http.DefaultClient, f.network.GatewayURLs()[1], rpc.ClientOptions())
	for range 3 {
		_, err = ledger.GetJob(t.Context(), &api.GetJobRequest{Id: f.poll.Job.Id})
	}
	if api.ReasonOf(err) != api.Reason_REASON_OVERLOADED {
		t.Errorf("a question that is passed on to the ledger got %v", err)
	}
	_, err = ledger.GetJob(t.Context(), &api.GetJobRequest{Id: f.poll.Job.Id, WithProof: true, WithKey: true, AtLeast: api.Stage_STAGE_VOTING})
	f.must(err)
}
