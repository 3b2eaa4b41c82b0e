package audit_test

import (
	"context"
	"io"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const patienceTimeout = 20 * time.Second

// readersOf has what the commands results, audit and export do with a poll.
func readersOf(id uint64) map[string]func(context.Context, *client.Client) error {
	live := func(depth audit.Depth) func(context.Context, *client.Client) error {
		return func(ctx context.Context, c *client.Client) error {
			_, err := audit.Live(ctx, c, id, audit.Options{Depth: depth, Timeout: patienceTimeout})
			return err
		}
	}
	return map[string]func(context.Context, *client.Client) error{
		"a quick audit": live(audit.Quick),
		"an audit":      live(audit.Full),
		"an export": func(ctx context.Context, c *client.Client) error {
			_, err := audit.Export(ctx, c, id, io.Discard, audit.Options{Timeout: patienceTimeout})
			return err
		},
		"a result": func(ctx context.Context, c *client.Client) error {
			ctx, cancel := client.WithStallTimeout(ctx, patienceTimeout)
			defer cancel()
			_, err := observing.New(c).Result(ctx, id)
			return err
		},
	}
}

// wantOneTimeout leaves half as much again for the parts that do come.
func wantOneTimeout(t *testing.T, fault string, id uint64, connect func() *client.Client) {
	wantWithin(t, patienceTimeout*3/2, fault, id, connect)
}

func wantWithin(t *testing.T, limit time.Duration, fault string, id uint64, connect func() *client.Client) {
	var reading sync.WaitGroup
	for name, read := range readersOf(id) {
		c := connect()
		reading.Go(func() {
			began := time.Now()
			err := read(t.Context(), c)
			took := time.Since(began)
			t.Logf("%s, %s took %v: %v", fault, name, took, err)
			if took > limit || (err != nil && api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE) {
				t.Fail()
			}
		})
	}
	reading.Wait()
}

// hangingIf returns a client whose calls get no answer if hangs says so.
func hangingIf(t *testing.T, n *bubble.Network, hangs func(call string) bool) *client.Client {
	config, honest := client.Config{Genesis: n.Genesis}, n.NewHTTPClient().Transport
	for _, gateway := range n.Genesis.Gateways {
		config.Gateways = append(config.Gateways, gateway.URL)
	}
	config.HTTPClient = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if hangs(path.Base(r.URL.Path)) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		return honest.RoundTrip(r)
	})}
	c := must(client.New(config))
	t.Cleanup(c.Close)
	return c
}

func TestReadersOfAPollWaitOneTimeoutInAll(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Gateways: 2, Genesis: func(g *genesis.Genesis) { g.Signers = 3 }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(8 * time.Second))
		for serial := range uint32(3) {
			must(poll.Vote(serial, voting.Answer{0}))
		}
		n.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE)

		lacksOne := hangingIf(t, n, func(call string) bool { return call == "GetCheckpoint" })
		if lacking := must(audit.Export(t.Context(), lacksOne, poll.ID, io.Discard, audit.Options{Timeout: 4 * time.Second})); len(lacking) != 1 {
			t.Errorf("one part never comes, and the archive lacks %v", lacking)
		}
		wantOneTimeout(t, "with gateways that fall silent", poll.ID, func() *client.Client {
			var silent atomic.Bool
			return hangingIf(t, n, func(call string) bool {
				silent.CompareAndSwap(false, call == "GetBlobs" || call == "GetCheckpoint")
				return silent.Load()
			})
		})
		n.Replicas[2].Kill()
		wantOneTimeout(t, "with too few signers", poll.ID, n.NewClient)
		if report := must(audit.Live(t.Context(), n.NewClient(), poll.ID, audit.Options{Depth: audit.Quick, Timeout: patienceTimeout})); report.Verdict != audit.OK {
			t.Errorf("a quick audit needs no quorum, and has %+v", report.Checks)
		}
	})
}

func TestPartsThatAreHeldBackShareATimeout(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2, Operators: 7}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(8 * time.Second)
		spec.Committee, spec.Threshold = 7, 4
		poll := n.Request(spec)
		must(poll.Vote(0, voting.Answer{0}))
		n.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE)
		wantOneTimeout(t, "with gateways that hold parts back", poll.ID, func() *client.Client {
			return hangingIf(t, n, func(call string) bool { return call == "GetBlobs" || call == "GetCheckpoint" || call == "GetSlices" })
		})
	})
}

func TestBugReadersOutrunTheirTimeoutWithTooFewSigners(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `with too few signers, [a-z ]+ took \d`) {
		return
	}
	config := bubble.Config{Replicas: 3, Gateways: 2, Genesis: func(g *genesis.Genesis) { g.Signers = 3 }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		id := completePoll(n)
		n.Replicas[2].Kill()
		wantWithin(t, patienceTimeout+2*time.Second, "with too few signers", id, n.NewClient)
	})
}

func TestBugHeldBallotsCostAnAuditASecondTimeout(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `hold proofs and ballots back, an (audit|export) took \d`) {
		return
	}
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		wantOneTimeout(t, "with gateways that hold proofs and ballots back", completePoll(n), func() *client.Client {
			return hangingIf(t, n, func(call string) bool { return call == "GetBlobs" || call == "GetBallots" })
		})
	})
}

func completePoll(n *bubble.Network) uint64 {
	poll := n.Request(n.Spec(8 * time.Second))
	must(poll.Vote(0, voting.Answer{0}))
	n.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE)
	return poll.ID
}
