package organiser

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// One gateway of two sees the draft's registrar in the quote, requests a poll of its own
// with that registrar, and lists it as the organiser's. The console then issues links for it.
func TestOrganiserLaunchTakesAGatewaysPoll(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	direct := o.config.Client
	_, attacker, _ := ed25519.GenerateKey(nil)
	o.must(direct.Transfer(t.Context(), network.Treasury, keyfile.Public(attacker), funds))

	liar, ledger := withLyingLister(o, network), apiconnect.NewLedgerServiceClient(http.DefaultClient, network.GatewayURLs()[0])
	var forged atomic.Pointer[api.Job]
	const quote, list = apiconnect.LedgerServiceGetQuoteProcedure, apiconnect.LedgerServiceListJobsProcedure
	liar.Handle(quote, connect.NewUnaryHandlerSimple(quote, func(ctx context.Context, r *api.GetQuoteRequest) (*api.GetQuoteResponse, error) {
		if forged.Load() == nil {
			own := proto.CloneOf(r.Spec)
			own.Committee, own.Threshold = 2, 2
			own.Gateways = []*api.Gateway{{Key: keyfile.Public(attacker), Url: "https://attacker.example", Address: "127.0.0.1:1"}}
			id, err := organising.New(direct).Request(t.Context(), attacker, own)
			if err != nil {
				t.Error(err)
			}
			forged.Store(&api.Job{Id: id, Requested: &api.Requested{Spec: own}})
		}
		return ledger.GetQuote(ctx, r)
	}))
	liar.Handle(list, connect.NewUnaryHandlerSimple(list, func(context.Context, *api.ListJobsRequest) (*api.ListJobsResponse, error) {
		return &api.ListJobsResponse{Jobs: []*api.Job{forged.Load()}}, nil
	}))

	review, err := o.Review(t.Context(), o.id) // the Launch tab
	o.must(err)
	if err := o.Launch(t.Context(), o.id, review.Price); err != nil {
		t.Log("the launch was refused, which is safe: ", err)
		return
	}
	o.run()
	status := o.await(isOpen)
	job, err := direct.Job(t.Context(), status.Number)
	o.must(err)
	_, key, _ := o.account()
	if !bytes.Equal(job.GetRequested().GetRequester(), keyfile.Public(key)) {
		stolen := 0
		for voter := range uint32(30) {
			if strings.HasPrefix(o.link(voter), "https://attacker.example/") {
				stolen++
			}
		}
		t.Errorf("the console shows as open, with trouble %q, poll %d, which a stranger requested: its committee is %d of %d, not 2 of 3; %d of 30 links open the stranger's site; a vote by link gives %v",
			status.Trouble, status.Number, job.Spec().Threshold, job.Spec().Committee, stolen, o.vote(o.link(0)))
	}
}

// The launch's reply is lost, and the console is next started after the request has expired.
// One gateway of two then says that the account has no polls.
func TestOrganiserLaunchPaysTwiceOnOneGatewaysWord(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	direct := o.config.Client
	o.losingReply(func(ctx context.Context) error { return o.Launch(ctx, o.id, funds) })
	o.expire(o.id)
	const list = apiconnect.LedgerServiceListJobsProcedure
	withLyingLister(o, network).Handle(list, connect.NewUnaryHandlerSimple(list, func(context.Context, *api.ListJobsRequest) (*api.ListJobsResponse, error) {
		return new(api.ListJobsResponse), nil
	}))
	o.restart()
	if status := o.await(func(s Status) bool { return s.Stage != Launching }); status.Stage == Draft {
		t.Logf("the console says: %s", status.Notice)
		o.must(o.Launch(t.Context(), o.id, funds))
	}
	o.await(isOpen)
	o.stop()
	o.config.Client = direct
	o.wantOnePoll()
}

// emptyLists is a wire on which one gateway says that every list of polls is empty.
type emptyLists struct {
	liar string
	rest http.RoundTripper
}

func (h emptyLists) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(h.liar, "//"+r.URL.Host) || !strings.HasSuffix(r.URL.Path, "/ListJobs") {
		return h.rest.RoundTrip(r)
	}
	empty := httptest.NewRecorder()
	empty.Header().Set("Content-Type", "application/proto")
	empty.WriteHeader(http.StatusOK)
	return empty.Result(), nil
}

// docs/organisers.md: "If your connection or your computer fails during the launch, start the
// console again: it finishes the launch, and you pay once." One gateway of two lies.
func TestOneGatewayMakesTheOrganiserPayTwice(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4)})
	for round := range 10 { // the client picks the gateway that it asks at random
		o := newOffice(t, network)
		honest := o.config.Client
		wire := emptyLists{network.GatewayURLs()[0], o}
		var err error
		o.config.Client, err = client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs(), HTTPClient: &http.Client{Transport: wire}})
		o.must(err)
		o.restart()
		o.stop()

		o.losingReply(func(ctx context.Context) error { return o.Launch(ctx, o.id, funds) })
		o.expire(o.id) // the console is started again some minutes later
		o.restart()
		status := o.await(func(s Status) bool { return s.Stage != Launching })
		if status.Stage != Draft {
			o.stop()
			continue
		}
		o.must(o.Launch(o.Context(), o.id, funds))
		o.await(isOpen)
		o.stop()

		_, key, err := o.account()
		o.must(err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var polls []uint64
		for job, err := range honest.Jobs(ctx, &api.ListJobsRequest{Requester: keyfile.Public(key)}) {
			o.must(err)
			polls = append(polls, job.Id)
		}
		t.Errorf("round %d: the poll had been launched, and the console said %q; the account has now paid for polls %v", round, status.Notice, polls)
		if len(polls) > 1 {
			return
		}
	}
}

// The address that was typed is another name of a gateway that the genesis lists. The honest gateway is well.
func TestAGatewayIsItsOwnWitnessInTheConsole(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	_, err := o.db.TestingOnlyDB().Exec(`UPDATE settings SET value = seal(json_set(CAST(unseal(value) AS TEXT), '$.gateways', json('[]'))) WHERE name = 'network'`)
	o.must(err)
	listed, _ := url.Parse(network.GatewayURLs()[0])
	alias := httptest.NewServer(httputil.NewSingleHostReverseProxy(listed))
	defer alias.Close()
	o.must(o.Join(o.Context(), alias.URL, describe(network.Genesis).ID))
	fair, err := o.Review(o.Context(), o.id)
	o.must(err)
	m, err := o.membership()
	o.must(err)

	reform := withLiar(o, network, m.Gateways, altering("GetQuote", func(r *api.GetQuoteResponse) { r.LeastFee = funds - r.Charge }), nil)
	if review, err := o.Review(o.Context(), o.id); err == nil {
		o.Launch(o.Context(), o.id, review.Price)
	}
	reform()
	if left, _ := o.Balance(o.Context()); funds-left > fair.Price {
		t.Errorf("the poll costs %d, and the account paid %d. The console asks %v", fair.Price, funds-left, m.Gateways)
	}
}

func TestOneGatewaysWordOnMoneyBlocksNoLaunch(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	var charge atomic.Uint64
	for name, lie := range map[string]wire{
		"the highest charge": altering("GetQuote", func(r *api.GetQuoteResponse) { r.Charge = math.MaxUint64 }),
		"a rising charge":    altering("GetQuote", func(r *api.GetQuoteResponse) { r.Charge += charge.Add(1) }),
		"an empty account":   altering("GetAccount", func(r *api.GetAccountResponse) { r.Balance = 0 }),
	} {
		var err error
		o.id, err = o.Copy(o.id)
		o.must(err)
		before, err := o.Balance(t.Context())
		o.must(err)
		reform := withLiar(o, network, network.GatewayURLs(), lie, nil)
		review, err := o.Review(t.Context(), o.id)
		o.must(err)
		err = o.Launch(t.Context(), o.id, uint64(float64(review.Price))) // as a page sends it back
		reform()
		if left, _ := o.Balance(t.Context()); err != nil || before-left != review.LeastPrice {
			t.Errorf("with %s, the launch takes %d of a price of %d to %d: %v", name, before-left, review.LeastPrice, review.Price, err)
		}
	}
}

// The ledger refuses what the console could not rule out, and the draft can be launched afterwards.
func TestALowChargeTakesNoMoreThanWasAgreed(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4), FoundFlags: []string{"--draw-charge=5"}})
	o := newOffice(t, network)
	reform := withLiar(o, network, network.GatewayURLs(), altering("GetQuote", func(r *api.GetQuoteResponse) { r.Charge = 0 }), nil)
	defer reform()
	review, err := o.Review(t.Context(), o.id)
	o.must(err)
	o.refused(o.Launch(t.Context(), o.id, review.Price-1), "nothing was paid")
	o.must(o.Launch(t.Context(), o.id, review.Price))
}

func TestANewDraftIsLaunchedWithOneGatewayDown(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.backUp() // from which the draft may have been launched elsewhere
	down := func(*http.Request) (*http.Response, error) { return nil, errors.New("it is down") }
	reform := withLiar(o, network, network.GatewayURLs(), down, nil)
	o.refused(o.Launch(t.Context(), o.id, funds), "duplicate it")
	var err error
	o.id, err = o.Copy(o.id)
	o.must(err)
	o.must(o.Launch(t.Context(), o.id, funds))
	reform()
	o.run()
	o.await(isOpen)
	o.wantOnePoll()
}

// The second looks for the draft's poll while the first one's request is on its way.
func TestTwoConsolesThatLaunchOneDraftAtOncePayTwice(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	other := o.elsewhere()
	rival := overtakenBy(o, network, func() error { return other.Launch(t.Context(), o.id, funds) })
	o.must(o.Launch(t.Context(), o.id, funds))
	o.must(rival())
	o.run()
	o.await(isOpen)
	o.wantOnePoll()
}

func TestADraftThatVersion2LaunchedWithOtherSpellingsIsPaidOnce(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	launch := func(groups []string, asWritten bool) {
		file := "email,group\n"
		for voter := range 30 {
			file += address(voter) + "," + groups[voter%len(groups)] + "\n"
		}
		o.must(o.Import(o.id, "roll.csv", []byte(file)))
		o.must(o.db.Set(o.id, func(p *Poll) { p.Reading.GroupsAsWritten = asWritten }))
		o.must(o.Launch(t.Context(), o.id, funds))
	}
	var backup bytes.Buffer
	o.must(o.Backup(&backup, "secret"))
	launch([]string{"North.", "North", "SOUTH", "SOUTH", "SOUTH"}, true) // as version 2 read the file below
	_, err := o.Restore(&backup, typing("secret"))
	o.must(err)
	launch([]string{"North.", "North", "SOUTH", "South", "South"}, false)
	status, err := o.Status(o.id)
	if err != nil || status.Number != 1 || status.Notice != launchedBefore {
		t.Errorf("the draft is poll %d, with the notice %q: %v", status.Number, status.Notice, err)
	}
}
