package organiser

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const funds, perMinute = 100_000, 1200

const passphrase = "correct horse"

var testKeys = vault.Keeper{Store: new(vault.Memory)}.Key

func typing(text string) func() (string, error) { return func() (string, error) { return text, nil } }

func TestMain(m *testing.M) {
	vault.WorkFactor = 4
	watchFiles()
	// These tests mostly wait, so overlap them even on two cores.
	flag.Set("test.parallel", "6")
	os.Exit(m.Run())
}

func TestDesk(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4)})
	for name, test := range map[string]func(*office){
		"a lost reply makes one poll":                  lostLaunch,
		"an expired request is looked for":             expiredLaunch,
		"a restored draft finds its poll":              restoredDraft,
		"a restored draft says that it was launched":   editedAfterARestore,
		"a restore keeps new links' invitations":       invitedAfterARestore,
		"a lost reply to a revocation is finished":     lostRevocation,
		"an unreachable network loses no work":         cutOff,
		"a failing mail server loses nobody":           failingMail,
		"one voter's message goes before the roll's":   oneBeforeMany,
		"many refusals pause the mail":                 dailyLimit,
		"dead addresses keep nobody from their link":   deadAddresses,
		"a daily limit keeps nobody from a reminder":   limitedReminder,
		"what fell due while shut is done":             dueWhileShut,
		"a second desk and a bad backup are kept away": keptAway,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newOffice(t, network))
		})
	}
}

// An office is a desk with money, a draft for 30 voters, and a wire that can be cut, or lose the replies to writes.
type office struct {
	*testing.T
	*Desk
	id        string
	deaf, cut atomic.Bool
	// gone, if set, names a call that the network refuses for good.
	gone atomic.Pointer[string]
	// lost is called for each reply that is lost.
	lost context.CancelFunc
	stop func()
	// transport is nil on a network of processes.
	transport http.RoundTripper
}

func (o *office) RoundTrip(r *http.Request) (*http.Response, error) {
	return o.through(cmp.Or(o.transport, http.DefaultTransport), r)
}

func (o *office) through(transport http.RoundTripper, r *http.Request) (*http.Response, error) {
	if o.cut.Load() {
		return nil, errors.New("the wire is cut")
	}
	if call := o.gone.Load(); call != nil && strings.HasSuffix(r.URL.Path, *call) {
		refusal := httptest.NewRecorder()
		rpc.Refuse(refusal, r, api.Refuse(api.Reason_REASON_GONE, "it has been dropped"))
		return refusal.Result(), nil
	}
	response, err := transport.RoundTrip(r)
	if err == nil && o.deaf.Load() && strings.HasSuffix(r.URL.Path, "/Submit") {
		response.Body.Close()
		o.lost()
		return nil, errors.New("the reply was lost")
	}
	return response, err
}

// losingReply gives a call a context that ends once the network has answered its write, unheard.
func (o *office) losingReply(call func(context.Context) error) {
	var ctx context.Context
	ctx, o.lost = context.WithCancel(o.Context())
	o.deaf.Store(true)
	defer o.deaf.Store(false)
	if call(ctx) == nil {
		o.Fatal("it succeeded without a reply")
	}
}

func (o *office) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *office) refused(err error, words string) {
	o.Helper()
	if !strings.Contains(Explain(err), words) {
		o.Fatalf("got %q, want %q", Explain(err), words)
	}
}

func address(voter int) string { return fmt.Sprintf("v%d@example.org", voter) }

func newOffice(t *testing.T, network *devnet.Network) *office {
	o := &office{T: t, stop: func() {}}
	c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs(), HTTPClient: &http.Client{Transport: o}})
	o.must(err)
	render := func(r *observing.Result) (map[string][]byte, error) {
		return map[string][]byte{"txt": fmt.Append(nil, r.Counts)}, nil
	}
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk #1.sqlite"), Client: c, Render: render})
	o.must(err)
	t.Cleanup(func() {
		o.stop()
		o.Close()
	})
	o.must(o.Join(t.Context(), network.GatewayURLs()[0], describe(network.Genesis).ID))
	_, key, err := o.account()
	o.must(err)
	o.must(c.Transfer(t.Context(), network.Treasury, keyfile.Public(key), funds))
	o.id, err = o.NewDraft(draft("1h"))
	o.must(err)
	var file strings.Builder
	for i := range 30 {
		fmt.Fprintln(&file, address(i))
	}
	o.must(o.Import(o.id, "list.txt", []byte(file.String())))
	return o
}

func draft(closes string) plan.Poll {
	return plan.Poll{Closes: closes, Committee: 3, MinBallots: 1, Questions: []plan.Question{{Text: "Which?", Options: plan.Options("a", "b")}}}
}

func (o *office) run() {
	ctx, cancel := context.WithCancel(o.Context())
	var running sync.WaitGroup
	running.Go(func() { o.Desk.Run(ctx) })
	o.stop = func() {
		cancel()
		running.Wait()
	}
}

func (o *office) restart() {
	o.stop()
	o.must(o.Close())
	var err error
	o.Desk, err = Open(o.config)
	o.must(err)
	o.run()
}

func (o *office) await(condition func(Status) bool) Status {
	o.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, err := o.Status(o.id)
		o.must(err)
		if condition(status) {
			return status
		}
		if time.Now().After(deadline) {
			o.Fatalf("the poll stays at %+v", status)
		}
	}
}

func isOpen(s Status) bool { return s.Stage == Voting }

// open leaves the desk running.
func (o *office) open() {
	o.must(o.Launch(o.Context(), o.id, funds))
	o.run()
	o.await(isOpen)
}

func (o *office) wantOnePoll() {
	o.Helper()
	c, key, err := o.account()
	o.must(err)
	var polls int
	for _, err := range c.Jobs(o.Context(), &api.ListJobsRequest{Requester: keyfile.Public(key)}) {
		o.must(err)
		polls++
	}
	if polls != 1 {
		o.Errorf("the account has paid for %d polls", polls)
	}
	o.must(o.vote(o.link(0)))
}

func (o *office) link(voter uint32) string {
	o.Helper()
	link, err := o.Link(o.id, voter)
	o.must(err)
	return link
}

func (o *office) vote(link string) error { return o.voteIn(0, link) }

// voteIn takes the poll's number only for a standing roll's link.
func (o *office) voteIn(number uint64, link string) error {
	_, text, _ := strings.Cut(link, organising.VotePath)
	pass, err := client.ParsePass(text)
	o.must(err)
	poll, err := voting.New(o.config.Client).Open(o.Context(), cmp.Or(number, pass.RollID()))
	o.must(err)
	ballot, err := poll.Make(pass, []voting.Answer{{1}})
	o.must(err)
	_, err = voting.New(o.config.Client).Cast(o.Context(), ballot.Data)
	return err
}

// mailbox starts a mail server for the open poll, and sends it the test message.
func (o *office) mailbox(admit func(mailbox.Message) error) *mailbox.Mailbox {
	box, err := mailbox.Start(admit)
	o.must(err)
	o.Cleanup(func() { box.Close() })
	o.must(o.Outbox.SetMail(outbox.Mail{Server: post.Server{Host: "127.0.0.1", Port: box.Port, From: "polls@example.org"}, PerMinute: perMinute}))
	o.must(o.Outbox.SendTest(o.Context(), o.id, "me@example.org"))
	return box
}
