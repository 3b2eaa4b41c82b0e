package casting_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	roundTrip = 20 * time.Millisecond
	// prompt is ample for a seal that waits for nobody.
	prompt = 5 * roundTrip
	// open is for how long a poll usually is.
	open = 8 * time.Second
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A rig is a real network of three keepers and two gateways, in which the test plays the voters.
type rig struct {
	*bubble.Network
	t    *testing.T
	http *http.Client
	// detours has, for some addresses, those that the first gateway reaches in their place.
	detours, dialled, metrics sync.Map
}

func run(t *testing.T, config bubble.Config, test func(*rig)) {
	t.Parallel()
	r, adjust, stopped := new(rig), config.Gateway, config.Stopped
	config.Replicas, config.Gateways, config.RoundTrip, config.Stopped = 3, cmp.Or(config.Gateways, 2), roundTrip, true
	config.Gateway = func(node *bubble.Node, c *gateway.Config) {
		if r.tap(node, c); adjust != nil {
			adjust(node, c)
		}
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		if r.t, r.Network, r.http = t, n, n.NewHTTPClient(); !stopped {
			n.Start()
		}
		test(r)
	})
}

func (r *rig) tap(node *bubble.Node, c *gateway.Config) {
	r.metrics.Store(node, c.Metrics)
	dial := c.Network
	c.Network = func(ctx context.Context, address string) (net.Conn, error) {
		r.dialled.Store(address, true)
		if other, ok := r.detours.Load(address); ok && node.Index == 0 {
			address = other.(string)
		}
		return dial(ctx, address)
	}
}

// metric adds up one of a gateway's counters or gauges.
func (r *rig) metric(gateway int, name string) (sum float64) {
	registry, _ := r.metrics.Load(r.Gateways[gateway])
	for _, family := range must(registry.(*prometheus.Registry).Gather()) {
		for _, m := range family.Metric {
			if family.GetName() == "quorumglass_gateway_"+name {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetHistogram().GetSampleSum()
			}
		}
	}
	return sum
}

// mask stands between the first gateway and a replica, with the keys of both. It gives each call to lie.
func (r *rig) mask(replica int, lie func(w http.ResponseWriter, request *http.Request, honest http.Handler)) {
	identity, address, host := must(r.Replicas[replica].Identity()), r.Genesis.Replicas[replica].Address, r.Net.NewHost()
	honest := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: address})
	honest.Transport = transport.Dialer{Identity: must(r.Gateways[0].Identity()), Network: host.Dial}.Client(keyfile.Public(identity)).Transport
	server := transport.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) { lie(w, request, honest) }), identity)
	honest.ErrorLog = server.ErrorLog
	ip, _, _ := net.SplitHostPort(address)
	r.detours.Store(address, ip+":1")
	go server.ServeTLS(must(host.Listen(ip+":1")), "", "")
}

func (r *rig) keeper(replica *bubble.Node) ed25519.PrivateKey {
	return must(keyfile.Read(filepath.Join(r.Dir, replica.Name, "keeper.key")))
}

func (r *rig) amend(number uint64, settings genesis.Settings) {
	must(0, r.Client.Amend(r.Context(), r.sign(number, settings)))
}

func (r *rig) sign(number uint64, settings genesis.Settings) *api.Amendment {
	amendment := &api.Amendment{Number: number, Settings: settings.Text()}
	for i, replica := range r.Replicas {
		signature := ed25519.Sign(r.keeper(replica), records.AmendmentMessage(r.Genesis.ID(), amendment))
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: uint32(i + 1), Signature: signature})
	}
	return amendment
}

func say(w http.ResponseWriter, response proto.Message) {
	w.Header().Set("Content-Type", "application/proto")
	w.Write(must(proto.Marshal(response)))
}

type poll struct {
	*bubble.Poll
	r *rig
}

func (r *rig) poll(closesIn time.Duration, adjust ...func(*api.JobSpec)) *poll {
	spec := r.Spec(closesIn)
	for _, change := range adjust {
		change(spec)
	}
	return &poll{r.Request(spec), r}
}

// at waits until some time from the close.
func (p *poll) at(fromClose time.Duration) { time.Sleep(time.Until(p.Closes.Add(fromClose))) }

func (p *poll) pass(serial uint32) client.Pass {
	return organising.New(p.r.Client).Issue(p.r.Treasury, p.ID, serial, 1)
}

func (p *poll) ballot(serial uint32) []byte {
	return must(p.Make(p.pass(serial), []voting.Answer{{1}})).Data
}

func (p *poll) checker() *ballot.Poll {
	key := must(p.r.Ledger.GetJob(p.r.Context(), &api.GetJobRequest{Id: p.ID, WithKey: true})).Key
	return must(must(evidence.NewNetwork(p.r.Genesis)).Poll(p.Job, key))
}

func stubOf(data []byte) []byte { return must(ballot.StubOf(data)).Bytes() }

// sealed checks the seal's count of voters, and that it came within two times from the close. It returns its troubles.
func (p *poll) sealed(voters uint32, from, by time.Duration) []*api.Trouble {
	p.r.t.Helper()
	p.at(0)
	sealed := p.r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed
	if after := time.UnixMilli(sealed.TimeMs).Sub(p.Closes); sealed.Turnout.Ballots != voters || after < from || after > by || sealed.CutShort {
		p.r.t.Errorf("the seal came after %v with %d voters; want %v to %v, and %d", after, sealed.Turnout.Ballots, from, by, voters)
	}
	return sealed.Troubles
}

func (p *poll) sealedCleanly(voters uint32, from, by time.Duration) {
	p.r.t.Helper()
	if troubles := p.sealed(voters, from, by); troubles != nil {
		p.r.t.Errorf("the seal warns of %v", troubles)
	}
}

// sealedWithOneTooHeavy is sealedCleanly for a poll whose cap has kept out one voter, of whom alone it must warn.
func (p *poll) sealedWithOneTooHeavy(voters uint32, from, by time.Duration) {
	p.r.t.Helper()
	troubles := p.sealed(voters, from, by)
	if len(troubles) == 0 || slices.ContainsFunc(troubles, func(t *api.Trouble) bool { return t.GivenUp != 1 || t.Awaited > 0 || t.Absent || t.Unreachable }) {
		p.r.t.Errorf("the seal warns of %v", troubles)
	}
}

// A call is a request under way, which is sent again after each pause. Its fields are set by the time that end returns, and the first two once held is closed.
type call struct {
	r          *rig
	held, done chan struct{}
	hangUp     context.CancelFunc

	place    rpc.Place
	ticket   string
	response *api.CastResponse
	err      error
	// silence is the longest between two signs of life.
	silence time.Duration
}

func (r *rig) post(url, path string, body []byte, tickets ...string) *call {
	ctx, cancel := context.WithCancel(r.Context())
	c, last := &call{r: r, held: make(chan struct{}), done: make(chan struct{}), hangUp: cancel}, time.Now()
	held := sync.OnceFunc(func() { close(c.held) })
	post := rpc.Post{
		Path: path, Body: body, Tickets: tickets,
		Held:  func(place rpc.Place, ticket string) { c.place, c.ticket = place, ticket; held() },
		Alive: func() { c.silence, last = max(c.silence, time.Since(last)), time.Now() },
	}
	go func() {
		defer close(c.done)
		defer held()
		for again := true; again; time.Sleep(time.Duration(c.response.GetPauseMs()) * time.Millisecond) {
			c.response, c.err = post.To(ctx, r.http, url)
			again, post.Held = c.response.GetPauseMs() > 0, nil
		}
	}()
	return c
}

func (r *rig) cast(gateway int, data []byte, tickets ...string) *call {
	return r.post(r.Genesis.Gateways[gateway].URL, rpc.CastPath, data, tickets...)
}

func (r *rig) stub(gateway int, data []byte, tickets ...string) *call {
	return r.post(r.Genesis.Gateways[gateway].URL, rpc.StubPath, stubOf(data), tickets...)
}

func (c *call) end() *call {
	<-c.done
	return c
}

// room returns the ticket.
func (c *call) room() string {
	c.r.t.Helper()
	if !c.end().response.GetRoom() {
		c.r.t.Fatalf("got %v, %v; want room", c.response, c.err)
	}
	return c.ticket
}

func (c *call) receipt() *api.Row {
	c.r.t.Helper()
	taken, err := must(evidence.NewNetwork(c.r.Genesis)).Receipt(c.end().response.GetReceipt())
	if err != nil {
		c.r.t.Fatalf("got %v, %v; want a receipt (%v)", c.response, c.err, err)
	}
	return taken.Row
}

func (c *call) refused(want api.Reason) {
	c.r.t.Helper()
	if api.ReasonOf(c.end().err) != want {
		c.r.t.Errorf("got %v, %v; want %v", c.response, c.err, want)
	}
}
