// Package client reads from a network and writes to it, with proofs. Packages voting,
// organising and observing, below it, build the work of each kind of user on its [Ask].
//
// A [Client] trusts its genesis file and nothing else. It speaks to gateways,
// checks what they say against the network's signed log, and passes over one
// that fails, stalls or lies. What cannot be proved is believed when two distinct
// gateways agree on it, or when the client has only one. If it has several and reaches
// one, that one's word is marked as such, and no call takes it where a lie
// could do harm that nothing bounds. The few answers that always rest on one gateway's
// word say so in their documentation.
//
// A write is made, refused for good, or not known yet: see [Client.Settle].
//
// Every call retries until it has an answer or its context ends, and is safe to
// repeat within that call: no retry casts, pays or requests twice. Give calls a
// deadline. A refusal is an [*api.Refusal], whose reason [api.ReasonOf] returns.
//
// The API calls a poll a job: the two words mean the same.
package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Genesis is the file that founds a network. Its ID method gives the network's id.
type Genesis = genesis.Genesis

// LoadGenesis reads the genesis file at path.
func LoadGenesis(path string) (*Genesis, error) { return genesis.Load(path) }

// ParseGenesis decodes a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) { return genesis.Parse(data) }

// FetchGenesis downloads a gateway's genesis file. Compare its ID with one from
// a source that you trust: whoever chooses the genesis chooses the whole network.
func FetchGenesis(ctx context.Context, gatewayURL string) (*Genesis, error) {
	g, err := NewGateway(gatewayURL, http.DefaultClient)
	if err != nil {
		return nil, err
	}
	return g.genesis(ctx)
}

func (g *Gateway) genesis(ctx context.Context) (*Genesis, error) {
	response, err := g.Ballots.GetGenesis(ctx, &api.GetGenesisRequest{})
	if err != nil {
		return nil, err
	}
	return genesis.Parse([]byte(response.GetGenesis()))
}

// Config says which network to trust and how to reach it.
type Config struct {
	Genesis *Genesis
	// Gateways are base URLs, such as "https://vote.example.org". Ballots do not
	// go to these, but to the gateways that their poll's record names. Where the
	// network's settings list any of them, only those count as witnesses.
	Gateways []string
	// CastViaGateways sends ballots to Gateways instead. It is for a client that
	// cannot reach the poll's gateways at their public URLs.
	CastViaGateways bool
	// HTTPClient is optional. It must have no Timeout, which would cut streams.
	HTTPClient *http.Client
	// OnLoneWord is optional. It is called when an answer without proof is about to be
	// returned on the word of this gateway, since no second bears it out.
	OnLoneWord func(gatewayURL string)
}

// A Client is safe for concurrent use.
type Client struct {
	genesis  *Genesis
	network  *evidence.Network
	http     *http.Client
	gateways []*Gateway
	health   *hedge.Health

	witnesses  witnesses
	successors successors
	onLoneWord func(string)
	clock      clockCheck
	// erasHeardMs is when two gateways were last asked for the eras.
	erasHeardMs atomic.Int64
	// streams carries watches. What they say is only ever a reason to look. A voter needs none.
	streams func() *ledgerclient.Client

	castViaGateways bool
	routes          routes
	listing         listing
	link            *LinkMeter
}

// New returns a client. It makes no connection yet.
func New(config Config) (*Client, error) {
	if config.Genesis == nil || len(config.Gateways) == 0 {
		return nil, errors.New("a client needs a genesis file and at least one gateway")
	}
	network, err := evidence.NewNetwork(config.Genesis)
	if err != nil {
		return nil, err
	}
	c := &Client{genesis: config.Genesis, network: network, http: config.HTTPClient, castViaGateways: config.CastViaGateways}
	if c.http == nil {
		c.http = newHTTPClient()
	}
	c.onLoneWord = config.OnLoneWord
	c.witnesses.note(0, config.Genesis.Gateways)
	c.link = &LinkMeter{client: c.http}
	var urls []string
	listed := map[string]bool{}
	for _, address := range config.Gateways {
		g, err := NewGateway(address, c.link)
		if err != nil {
			return nil, err
		}
		if !listed[g.URL] {
			listed[g.URL] = true
			c.gateways, urls = append(c.gateways, g), append(urls, g.URL)
		}
	}
	c.health = newHealth(c.gateways, c.http)
	c.streams = sync.OnceValue(func() *ledgerclient.Client { return ledgerclient.ViaGateways(config.Genesis, urls, c.http) })
	return c, nil
}

// newHTTPClient keeps enough idle connections for the calls that an observer or
// an auditor makes side by side, in case the gateway speaks only HTTP/1.1.
func newHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 512
	transport.DisableCompression = true
	transport.TLSHandshakeTimeout = AttemptTimeout // as in a browser: to give up in a crowd is to lose one's place
	return &http.Client{Transport: transport}
}

// Trusted returns the genesis file as the client was given it. Do not change it.
func (c *Client) Trusted() *Genesis { return c.genesis }

// Peers returns the configured gateways. Do not change them.
func (c *Client) Peers() []*Gateway { return c.gateways }

// HTTP returns what carries the client's calls.
func (c *Client) HTTP() *http.Client { return c.http }

// Link is [Client.HTTP] for calls that measure the connection.
func (c *Client) Link() *LinkMeter { return c.link }

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Read asks a question that any gateway will do for, beginning at a random one,
// so that asking again gets past a gateway that tells an old truth.
func Read[T any](ctx context.Context, c *Client, put func(context.Context, *Gateway) (T, error)) (T, error) {
	return Ask(ctx, c, Question[T]{Put: put, First: rand.Uint64()})
}

// ReadPresent is [Read] for an answer that a reset with loss would undo.
func ReadPresent[T any](ctx context.Context, c *Client, put func(context.Context, *Gateway) (T, error)) (T, error) {
	return Ask(ctx, c, Question[T]{Put: put, First: rand.Uint64(), Present: true})
}
