// Package ledgerclient reaches the ledger, directly or through gateways, and
// rides out the failure of any of them: each call is retried until it gets an
// answer, a refusal that will not pass, or the end of its context.
package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	writeLifetime     = 2 * time.Minute
	heartbeatLifetime = records.MaxHeartbeatLifetime * 3 / 4
	// clockLife is how long a reading of ledger time is used for signing writes.
	clockLife = time.Minute
)

// Client is safe for concurrent use.
type Client struct {
	apiconnect.LedgerServiceClient

	// Pool carries the calls. Through gateways it can carry GatewayService too.
	Pool *hedge.Pool

	network      [32]byte
	direct       bool
	followLeader bool
	watches      []atomic.Int32 // under way, by server

	mu sync.Mutex
	// Ledger time was ledgerTime at readAt. Counting on from there by the
	// monotonic clock makes this machine's wall clock irrelevant.
	ledgerTime, readAt time.Time
	// given holds addresses from the settings, which outrank what replicas report.
	given []string
}

// Options are for a client that talks to the replicas themselves.
type Options struct {
	Dialer transport.Dialer
	// Addresses, in the genesis file's order, take the place of those in it.
	Addresses []string
	// FollowLeader sends calls to the leader, which saves writes a hop. Without
	// it a client settles on a random replica, so that many spread their load.
	// The leader is noted from each answer to Status.
	FollowLeader bool
}

// New returns a client that talks to the replicas, pinned to their identities.
func New(g *genesis.Genesis, options Options) *Client {
	c := &Client{direct: true, followLeader: options.FollowLeader, given: make([]string, len(g.Replicas))}
	copy(c.given, options.Addresses)
	var servers []hedge.Server
	for i, replica := range g.Replicas {
		address := replica.Address
		if c.given[i] != "" {
			address = c.given[i]
		}
		servers = append(servers, hedge.Server{
			URL:    "https://" + address,
			Client: options.Dialer.Client(ed25519.PublicKey(replica.Key)),
		})
	}
	return c.connect(g, servers, 5*time.Second)
}

// ViaGateways returns a client that talks to one or more gateways. What it
// returns is their word only: check it against the log.
func ViaGateways(g *genesis.Genesis, urls []string, httpClient *http.Client) *Client {
	var servers []hedge.Server
	for _, url := range urls {
		servers = append(servers, hedge.Server{URL: strings.TrimRight(url, "/"), Client: httpClient})
	}
	// A dishonest gateway can answer probes and sit on the work, so hedge sooner.
	return new(Client).connect(g, servers, 2*time.Second)
}

func (c *Client) connect(g *genesis.Genesis, servers []hedge.Server, hedgeAfter time.Duration) *Client {
	c.network, c.watches = g.ID(), make([]atomic.Int32, len(servers))
	c.Pool = hedge.New(hedge.Config{
		Servers:    servers,
		Home:       rand.IntN(len(servers)),
		Probe:      c.probe,
		HedgeAfter: hedgeAfter,
	})
	c.LedgerServiceClient = apiconnect.NewLedgerServiceClient(c.Pool, hedge.BaseURL, rpc.ClientOptions())
	return c
}

// Close drops idle connections.
func (c *Client) Close() { c.Pool.Close() }

// Check probes, in the background, the server that the next call would go to and
// those that watches are on. Calls and watches then leave one that is paused or
// cut off, without each having to find that out.
func (c *Client) Check() {
	for place, server := range c.Pool.Order(context.Background()) {
		if place == 0 || c.watches[server].Load() > 0 {
			c.Pool.Check(server)
		}
	}
}

func (c *Client) probe(ctx context.Context) error {
	status, err := c.status(ctx)
	if err == nil && c.direct && !Serving(status) {
		return errors.New("the replica has no quorum")
	}
	return err
}

// Serving reports whether a status is from a replica that has a quorum. Only
// then is its time the ledger's, and not one machine's.
func Serving(status *api.GetStatusResponse) bool { return status.Open && status.Leader != 0 }

// Status is GetStatus, and learns from the answer the time, the leader and the
// addresses of replicas that have moved.
func (c *Client) Status(ctx context.Context) (*api.GetStatusResponse, error) {
	status, err := c.status(ctx)
	if err == nil && c.direct && !Serving(status) {
		// It will go on answering, so the pool would never pass it over.
		c.Pool.SetHome(int(status.Replica) % c.Pool.Len())
	}
	return status, err
}

func (c *Client) status(ctx context.Context) (*api.GetStatusResponse, error) {
	status, err := c.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	if string(status.Network) != string(c.network[:]) {
		return nil, api.Refuse(api.Reason_REASON_WRONG_NETWORK,
			"the server is on network %x, and the genesis file is of %x", status.Network, c.network)
	}
	c.noteLoad(status.Swamped)
	if !Serving(status) {
		return status, nil
	}
	c.noteTime(status.TimeMs)
	if c.direct && len(status.Addresses) == c.Pool.Len() {
		for i, address := range status.Addresses {
			if c.given[i] == "" && address != "" {
				c.Pool.SetURL(i, "https://"+address)
			}
		}
	}
	if c.followLeader && int(status.Leader) <= c.Pool.Len() {
		c.Pool.SetHome(int(status.Leader) - 1)
	}
	return status, nil
}

// noteLoad believes only a replica: a gateway could hold its callers up by saying so.
func (c *Client) noteLoad(swamped bool) {
	if c.direct {
		c.Pool.Warn(swamped)
	}
}

// noteTime takes a reading of ledger time. Delay only ever makes a reading look
// early, so one that is behind the estimate is ignored, unless that has gone
// unconfirmed for so long that it may itself have drifted.
func (c *Client) noteTime(ms int64) {
	if ms == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	reading, age := time.UnixMilli(ms), time.Since(c.readAt)
	if age > clockLife/2 || reading.After(c.ledgerTime.Add(age)) {
		c.ledgerTime, c.readAt = reading, time.Now()
	}
}

// Now estimates ledger time. Until the ledger has been heard from, it is this
// machine's time.
func (c *Client) Now() time.Time {
	now, _ := c.now()
	return now
}

func (c *Client) now() (now time.Time, fresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readAt.IsZero() {
		return time.Now(), false
	}
	age := time.Since(c.readAt)
	return c.ledgerTime.Add(age), age < clockLife
}

// Write signs and submits w, of which only the action need be set. It is
// applied at most once. After a retryable error it may have been applied, and
// calling Write again makes a second write.
func (c *Client) Write(ctx context.Context, key ed25519.PrivateKey, w *api.Write, attachment []byte) (*api.Outcome, error) {
	lifetime := writeLifetime
	if w.GetHeartbeat() != nil {
		lifetime = heartbeatLifetime
	}
	ctx, cancel := context.WithTimeout(ctx, lifetime*3/4)
	defer cancel()
	if _, fresh := c.now(); !fresh {
		if _, err := c.Status(ctx); err != nil {
			return nil, err
		}
	}
	signed, err := records.SignWrite(key, c.network, c.Now().Add(lifetime), w)
	if err != nil {
		return nil, err
	}
	response, err := c.Submit(ctx, &api.SubmitRequest{Write: signed, Attachment: attachment})
	return response.GetOutcome(), err
}
