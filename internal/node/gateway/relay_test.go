package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// standIns returns a gateway, which has not been started, whose replicas answer with these handlers.
func standIns(t *testing.T, signers int, replicas ...http.Handler) *gateway {
	config := Config{Genesis: genesis.New("test", "toy"), Line: 64, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	config.Genesis.Signers = signers
	for _, replica := range replicas {
		key, identity, _ := ed25519.GenerateKey(nil)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go transport.Serve(t.Context(), transport.NewServer(replica, identity), listener)
		config.Genesis.Replicas = append(config.Genesis.Replicas, genesis.Replica{Key: genesis.Hex(key), Address: listener.Addr().String()})
	}
	_, config.Identity, _ = ed25519.GenerateKey(nil)
	g, err := newGateway(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func publicURL(t *testing.T, g *gateway) string {
	server := httptest.NewServer(g.handler(t.Context()))
	t.Cleanup(server.Close)
	return server.URL
}

func serveEmpty(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/proto")
}

func refusing(reason api.Reason) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { rpc.Refuse(w, r, api.Refuse(reason, "no")) }
}

// All callers share one connection to the replica, so whatever ends it stalls them all.
func TestOneHeaderFromAStrangerStallsWhatAGatewayRelays(t *testing.T) {
	var connections sync.Map
	url := publicURL(t, standIns(t, 1, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connections.Store(r.RemoteAddr, true)
		if r.Header.Get("Grpc-A") != "" || r.Header.Get("Connect-A") != "" {
			t.Error("the stranger's headers reached the replica")
		}
		serveEmpty(w, r)
	})))
	for _, copies := range []int{0, 1, 950, 0} { // 950 are too many for HTTP/2
		r, _ := http.NewRequest(http.MethodPost, url+apiconnect.LedgerServiceGetStatusProcedure, nil)
		r.Header = http.Header{"Content-Type": {"application/proto"}, "Connect-A": {"a"}, "Grpc-A": slices.Repeat([]string{"a"}, copies)}
		r.Close = true
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Errorf("with %d more headers: %s", copies, response.Status)
		}
	}
	made := 0
	for range connections.Range {
		made++
	}
	if made != 1 {
		t.Errorf("four calls took %d connections to the replica", made)
	}
}

func TestAReplicaChoosesNoHeaderAndServesNoPage(t *testing.T) {
	for _, kind := range []string{"text/html", "application/proto"} {
		url := publicURL(t, standIns(t, 1, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for _, name := range []string{"Service-Worker-Allowed", "Set-Cookie", "Refresh", "Grpc-A", "Trailer-A"} {
				w.Header().Set(name, "liar")
			}
			w.Header().Set("Content-Type", kind)
			if kind == "text/html" {
				io.WriteString(w, "<script>liar</script>")
			}
		})))
		for _, path := range []string{"worker.js", "GetStatus?encoding=json&message={}", "GetLeaves?encoding=proto&message="} {
			response, err := http.Get(url + "/" + apiconnect.LedgerServiceName + "/" + path)
			if err != nil {
				t.Fatal(err)
			}
			whole, _ := httputil.DumpResponse(response, true)
			if bytes.Contains(whole, []byte("liar")) || response.Header.Get("X-Content-Type-Options") != "nosniff" {
				t.Errorf("%s, from a replica that serves %s:\n%s", path, kind, whole)
			}
		}
	}
}

func TestARefusalIsRelayedOnlyFromQReplicas(t *testing.T) {
	t.Parallel()
	denies, answers := refusing(api.Reason_REASON_NOT_FOUND), http.NewServeMux()
	receipt := &api.Receipt{Job: 1, BallotDigest: []byte{0}, Proof: history.prove(firstBatch)}
	answers.Handle(apiconnect.LedgerServiceGetReceiptProcedure, answering(&api.GetReceiptResponse{Receipt: receipt}))
	answers.Handle(apiconnect.LedgerServiceGetLeavesProcedure, answering(&api.GetLeavesResponse{Proof: history.prove(requested)}))
	answers.HandleFunc("/", serveEmpty)
	for name, test := range map[string]struct {
		replicas []http.Handler
		denied   bool
	}{
		"a liar":                      {[]http.Handler{denies, answers, answers, answers}, false},
		"a liar and one that it lags": {[]http.Handler{denies, denies, answers, answers}, false},
		"Q":                           {[]http.Handler{denies, denies, denies, denies}, true},
	} {
		public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 3, test.replicas...))), rpc.ClientOptions())
		for range 5 { // three calls each, which begin at the replicas in turn
			_, ofReceipt := public.GetReceipt(t.Context(), &api.GetReceiptRequest{Job: 1})
			public.GetLeaves(t.Context(), new(api.GetLeavesRequest))
			_, ofJob := public.GetJob(t.Context(), new(api.GetJobRequest))
			for _, err := range []error{ofReceipt, ofJob} {
				if denied := api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND; denied != test.denied {
					t.Errorf("refused by %s: got %v", name, err)
				}
			}
		}
	}
}

// A bookkeeper is a replica that gives one number for a balance, a charge, a roll and a poll.
type bookkeeper struct {
	apiconnect.UnimplementedLedgerServiceHandler
	number uint64
}

func (b bookkeeper) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	return &api.GetAccountResponse{Balance: b.number}, nil
}

func (b bookkeeper) GetQuote(context.Context, *api.GetQuoteRequest) (*api.GetQuoteResponse, error) {
	return &api.GetQuoteResponse{Charge: b.number}, nil
}

func (b bookkeeper) GetJob(context.Context, *api.GetJobRequest) (*api.GetJobResponse, error) {
	job := history.record(history.prove(requested))
	job.Roll = &api.Roll{Size: uint32(b.number)}
	return &api.GetJobResponse{Job: job, Proof: history.prove(requested)}, nil
}

func (b bookkeeper) ListJobs(context.Context, *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	return &api.ListJobsResponse{Jobs: []*api.Job{{Id: b.number}}}, nil
}

func (b bookkeeper) GetSlices(context.Context, *api.GetSlicesRequest) (*api.GetSlicesResponse, error) {
	return &api.GetSlicesResponse{Slices: [][]byte{{byte(b.number)}}}, nil
}

func (b bookkeeper) GetOperator(context.Context, *api.GetOperatorRequest) (*api.GetOperatorResponse, error) {
	return &api.GetOperatorResponse{Operator: &api.Operator{Stake: b.number}}, nil
}

// GetSettings gives those of the genesis, which need no proof, unless this is the liar.
func (b bookkeeper) GetSettings(context.Context, *api.GetSettingsRequest) (*api.GetSettingsResponse, error) {
	if b.number == 99 {
		return &api.GetSettingsResponse{Proof: &api.LogProof{Leaves: []*api.LogProof_Leaf{{}}}}, nil
	}
	return new(api.GetSettingsResponse), nil
}

func TestWhatClientsActOnIsNoOneReplicasWord(t *testing.T) {
	const truth = 7
	var replicas []http.Handler
	for _, number := range []uint64{99, truth, truth} {
		_, handler := apiconnect.NewLedgerServiceHandler(bookkeeper{number: number}, rpc.HandlerOptions())
		replicas = append(replicas, handler)
	}
	ctx, public := t.Context(), apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 2, replicas...))), rpc.ClientOptions())
	for range 2 * len(replicas) {
		account, _ := public.GetAccount(ctx, new(api.GetAccountRequest))
		quote, _ := public.GetQuote(ctx, new(api.GetQuoteRequest))
		job, _ := public.GetJob(ctx, &api.GetJobRequest{Id: 1, WithProof: true, WithAgreedRoll: true})
		page, _ := public.ListJobs(ctx, &api.ListJobsRequest{Requester: []byte{1}})
		got := []uint64{account.GetBalance(), quote.GetCharge(), uint64(job.GetJob().GetRoll().GetSize())}
		for _, listed := range page.GetJobs() {
			got = append(got, listed.Id)
		}
		if !slices.Equal(got, []uint64{truth, truth, truth, truth}) {
			t.Errorf("the balance, the charge, the roll and the poll are %v", got)
		}
		operator, _ := public.GetOperator(ctx, new(api.GetOperatorRequest))
		settings, err := public.GetSettings(ctx, new(api.GetSettingsRequest))
		if operator.GetOperator().GetStake() != truth || err != nil || settings.Proof != nil {
			t.Errorf("the operator is %v, and the settings are %v, %v", operator, settings, err)
		}
	}
}

// A payee is a replica of a ledger on which an account is paid between any two reads.
type payee struct {
	bookkeeper
	balance *atomic.Uint64
}

func (s payee) GetAccount(_ context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	response := &api.GetAccountResponse{Balance: s.balance.Add(1)}
	for next := response.Balance + 1; request.WithLater && len(response.Later) < 10; next++ {
		response.Later = append(response.Later, next)
	}
	return response, nil
}

func TestTheBalanceOfABusyAccountCannotBeRead(t *testing.T) {
	_, handler := apiconnect.NewLedgerServiceHandler(payee{balance: new(atomic.Uint64)}, rpc.HandlerOptions())
	public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 2, handler, handler, handler))), rpc.ClientOptions())
	if _, err := public.GetAccount(t.Context(), new(api.GetAccountRequest)); err != nil {
		t.Errorf("every replica answered truly, and the gateway says %v", err)
	}
}

// A repeater says the same false balance over and over.
type repeater struct{ bookkeeper }

func (repeater) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	return &api.GetAccountResponse{Balance: 99, Later: []uint64{99, 99, 7, 99}}, nil
}

func TestALiarsLaterBalancesCountOnceAndAreNotPassedOn(t *testing.T) {
	_, liar := apiconnect.NewLedgerServiceHandler(repeater{}, rpc.HandlerOptions())
	_, honest := apiconnect.NewLedgerServiceHandler(bookkeeper{number: 7}, rpc.HandlerOptions())
	public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 2, liar, honest, honest))), rpc.ClientOptions())
	for range 6 {
		if account, err := public.GetAccount(t.Context(), &api.GetAccountRequest{WithLater: true}); account.GetBalance() != 7 || len(account.GetLater()) > 0 {
			t.Errorf("got %v, %v", account, err)
		}
	}
}

// Pages, audits and commands name the stage that they need, and check the proof themselves.
func TestAReadWithAProofTakesOneReplica(t *testing.T) {
	_, up := apiconnect.NewLedgerServiceHandler(bookkeeper{number: 7}, rpc.HandlerOptions())
	down := refusing(api.Reason_REASON_UNAVAILABLE)
	public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 4, up, up, up, down, down))), rpc.ClientOptions())
	if _, err := public.GetJob(t.Context(), &api.GetJobRequest{Id: 1, WithProof: true, AtLeast: api.Stage_STAGE_DRAWING}); err != nil {
		t.Errorf("with a majority up: %v", err)
	}
	_, err := public.GetJob(t.Context(), &api.GetJobRequest{Id: 1, WithProof: true, AtLeast: api.Stage_STAGE_DRAWING, WithAgreedRoll: true})
	if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("a roll that only three replicas gave: %v", err)
	}
}

// A mute answers a question on a poll with no record, which a client reads as a roll that has never grown.
type mute struct{ bookkeeper }

func (mute) GetJob(context.Context, *api.GetJobRequest) (*api.GetJobResponse, error) {
	return &api.GetJobResponse{Job: &api.Job{Stage: api.Stage_STAGE_DRAWING}, Proof: history.prove(requested)}, nil
}

func TestOneReplicaCannotHideARollOrFalsifySlices(t *testing.T) {
	_, liar := apiconnect.NewLedgerServiceHandler(mute{bookkeeper{number: 99}}, rpc.HandlerOptions())
	_, honest := apiconnect.NewLedgerServiceHandler(bookkeeper{number: 7}, rpc.HandlerOptions())
	public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, history.at(standIns(t, 2, liar, honest, honest))), rpc.ClientOptions())
	for range 3 { // calls begin at the replicas in turn
		job, err := public.GetJob(t.Context(), &api.GetJobRequest{Id: 1, WithProof: true, WithAgreedRoll: true})
		if size := job.GetJob().GetRoll().GetSize(); size != 7 {
			t.Errorf("the roll has %d voters, and the error is %v", size, err)
		}
	}
	for range 3 {
		response, err := public.GetSlices(t.Context(), new(api.GetSlicesRequest))
		if got := bytes.Join(response.GetSlices(), nil); !bytes.Equal(got, []byte{7}) {
			t.Errorf("the slices are %v, and the error is %v", got, err)
		}
	}
}
