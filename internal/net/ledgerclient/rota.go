package ledgerclient

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A Rota sends an operator's heartbeats, of which one in so many must reach an honest replica.
type Rota struct {
	client *Client
	turns  int
	// pulses has, by replica, each *pulse that is open and not in use.
	pulses sync.Map

	mu     sync.Mutex
	recent []int // where the last turns - 1 began
}

// NewRota returns one that goes through so many replicas.
func (c *Client) NewRota(turns int) *Rota { return &Rota{client: c, turns: turns} }

// Next makes a call begin at a replica that had none of the last few, however the client's home has moved. That may
// be a suspect: the only fit one may be a liar. While the ledger is swamped the call is sent nowhere else.
func (r *Rota) Next(ctx context.Context) context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	order := r.client.Pool.Order(ctx)
	next := order[max(0, slices.IndexFunc(order, func(i int) bool { return !slices.Contains(r.recent, i) }))]
	r.recent = append(r.recent, next)
	r.recent = r.recent[max(0, len(r.recent)-(r.turns-1)):]
	if r.client.Pool.Swamped() {
		return hedge.Pin(ctx, next)
	}
	return hedge.InsistOn(ctx, next)
}

// Beat sends one heartbeat. Its context is from Next, and should outlast many. It is a signed write only if
// the replica takes no pulse, as when the operator is away, and every replica must check that it is back.
func (r *Rota) Beat(ctx context.Context, key ed25519.PrivateKey, latestEdition uint8) (*api.Outcome, error) {
	c, replica := r.client, r.client.Pool.First(ctx)
	if c.outage.Load() == nil {
		open, found := r.pulses.LoadAndDelete(replica)
		if !found {
			open = newPulse(hedge.Pin(ctx, replica), c.Pool)
		}
		p := open.(*pulse)
		outcome, err := p.beat(latestEdition)
		if err != nil || p.sent == rpc.PulsesPerCall-1 { // net/http would hold the last byte back until the body ended
			p.end()
		} else if other, found := r.pulses.Swap(replica, p); found {
			other.(*pulse).end()
		}
		if err == nil {
			return outcome, nil
		}
	}
	heartbeat := &api.Heartbeat{LatestEdition: uint32(latestEdition)}
	return c.Write(ctx, key, &api.Write{Action: &api.Write_Heartbeat{Heartbeat: heartbeat}}, nil)
}

// A pulse is a call to [rpc.PulsePath].
type pulse struct {
	pool    *hedge.Pool
	request *http.Request
	end     context.CancelFunc
	out     *io.PipeWriter
	in      *bufio.Reader // nil until the first is answered
	sent    int
}

func newPulse(ctx context.Context, pool *hedge.Pool) *pulse {
	ctx, end := context.WithCancel(ctx)
	body, out := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, hedge.BaseURL+rpc.PulsePath, body) // the URL is sound
	request.ContentLength = rpc.PulsesPerCall
	return &pulse{pool: pool, request: request, end: end, out: out}
}

func (p *pulse) beat(latestEdition uint8) (*api.Outcome, error) {
	const maxOutcome = 16 << 10
	defer time.AfterFunc(p.pool.Allow(keepaliveSlack), p.end).Stop()
	p.sent++
	go p.out.Write([]byte{latestEdition})
	if p.in == nil {
		response, err := p.pool.Do(p.request)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(p.request.Context(), func() { response.Body.Close() })
		if response.StatusCode != http.StatusOK {
			return nil, errors.New(response.Status)
		}
		p.in = bufio.NewReader(response.Body)
	}
	outcome := new(api.Outcome)
	return outcome, protodelim.UnmarshalOptions{MaxSize: maxOutcome}.UnmarshalFrom(p.in, outcome)
}
