package voting

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	policy "github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
	"github.com/quorumglass/quorumglass/internal/sys/stack"
)

// reportsPerAnswer are its status, its body and its end. With room for all three, they wake a delivery once.
const reportsPerAnswer = 3

// errRerouted means that a poll's gateways are no longer those that a delivery began with.
var errRerouted = errors.New("the poll's gateways have changed")

// deliver returns a verified receipt for the ballot's turn, which may be another ballot's.
func (c *Client) deliver(ctx context.Context, data []byte, stub ballot.Stub, to client.Route) (*api.Receipt, error) {
	trace, _ := ctx.Value(castTraceKey{}).(CastTrace)
	kept := readTickets(trace.Tickets)
	ctx, stop := context.WithCancel(rpc.WithNotice(ctx))
	defer stop()
	var confirmed chan error
	isProvisional := (trace.IsProvisional || to.IsProvisional) && !stub.IsNotice()
	if trace.Confirm != nil || isProvisional {
		confirmed = make(chan error, 1)
		go func(verdict chan<- error) {
			var err error
			if isProvisional {
				err = c.confirmKey(ctx, stub.Poll, data)
			}
			if err == nil && trace.Confirm != nil {
				err = trace.Confirm(ctx)
			}
			verdict <- err
		}(confirmed)
	}
	for {
		d := &delivery{confirmed: confirmed, client: c, data: data, stub: stub, route: to, urls: c.URLsOf(to), trace: trace, tickets: kept, reports: make(chan report, reportsPerAnswer)}
		receipt, err := d.run(ctx)
		if trace.Confirm != nil && !stub.IsNotice() && !errors.Is(err, errRerouted) {
			if doubt := d.awaitConfirmation(ctx, receipt != nil); doubt != nil {
				return nil, doubt
			}
		}
		// A notice never gives up, since the voter's look-ups say that it is being given.
		if !errors.Is(err, errRerouted) && (!stub.IsNotice() || sleep.For(ctx, time.Second) != nil) {
			return receipt, err
		}
		confirmed = d.confirmed
	}
}

// A delivery is one ballot on its way to one list of gateways. It carries out what package casting decides.
type delivery struct {
	client  *Client
	data    []byte
	stub    ballot.Stub
	route   client.Route
	urls    []string
	reports chan report

	// The rest belong to run's goroutine.
	// confirmed is nil once the ballot may be uploaded.
	confirmed chan error
	trace     CastTrace
	tickets   *tickets
	policy    *policy.Policy
	http      connect.HTTPClient
	hangUps   map[policy.Request]context.CancelFunc
	// refusals has each gateway's lasting one.
	refusals map[int]error
	lastErr  error
}

// A report is a word from a request, or the log's proof of what became of the ballot.
type report struct {
	// ctx has ended if the request was hung up on.
	ctx  context.Context
	from policy.Request
	// held is set until the request ends.
	held   rpc.Place
	ticket string
	room   bool
	pause  time.Duration
	// outOfTouch comes with a sign of life, room or a pause.
	outOfTouch bool
	// unconnected says that the request, which goes on, has yet to get a connection.
	unconnected bool
	fate        *fate
	err         error
}

func (d *delivery) run(ctx context.Context) (*api.Receipt, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	link := d.client.Link().Estimate(len(d.data))
	d.hangUps, d.refusals = map[policy.Request]context.CancelFunc{}, map[int]error{}
	if d.http = d.client.HTTP(); link.IsThin() {
		d.http = frontFirst{d.client.HTTP()}
	}
	order, voters := policy.Order(d.stub.Poll, d.stub.Credential.Serial, d.route.Stripe, len(d.urls)), int(d.route.Request.Spec().GetMaxVoters())
	d.policy = policy.New(policy.Config{
		Own:    d.route.OwnAmong(d.urls),
		Order:  policy.Prefer(order, slices.Index(d.urls, d.client.TakeOpener()), voters),
		Closes: d.route.EarliestClose, Due: d.route.Close, Ahead: d.client.Link().Ahead(), Voters: voters,
		RoundTrip: link.RoundTrip, Upload: link.Upload, ThinLink: link.IsThin(), Withheld: d.confirmed != nil,
		Draw: 1 + rand.IntN(policy.Draws-1),
	})
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for ctx.Err() == nil {
		relisted := d.client.Relisted()
		step := d.policy.Step(time.Now())
		switch {
		case step.Done && d.stub.IsNotice():
			return nil, d.lastErr
		case step.Done:
			return d.conclude(ctx, step.Refusal)
		case d.rerouted():
			return nil, errRerouted
		case step.MovedOn:
			d.client.LookForGateways(ctx)
		}
		for _, request := range step.Sends {
			d.send(ctx, request)
		}
		wake := alarm.C
		if len(d.reports) > 0 { // a program's deliveries all wait on one channel, and would queue for its lock
			relisted, wake = nil, nil
		} else {
			alarm.Reset(time.Until(step.Wake))
		}
		select {
		case r := <-d.reports:
			if r.fate == nil {
				d.hear(ctx, r)
			} else if !d.stub.IsNotice() { // which the first ballot's receipt does not end
				return d.outcome(*r.fate)
			}
		case err := <-d.confirmed:
			if d.confirmed = nil; err != nil {
				return nil, err
			}
			d.policy.Release()
		case <-relisted:
		case <-wake:
		case <-ctx.Done():
		}
	}
	return nil, client.Interrupted(ctx, d.lastErr)
}

// awaitConfirmation comes before any verdict on a ballot whose poll was guessed. A stub alone can fetch an old
// receipt, or a refusal, from a poll that the voter did not mean. A refusal lets nobody think that they have voted,
// so it does not wait for ever on a gateway that withholds its list.
func (d *delivery) awaitConfirmation(ctx context.Context, isReceipt bool) error {
	if d.confirmed == nil || (!isReceipt && ctx.Err() != nil) {
		return nil
	}
	var enough <-chan time.Time
	if !isReceipt {
		enough = time.After(client.GraveWait)
	}
	select {
	case <-enough:
		return nil
	case err := <-d.confirmed:
		return err
	case <-ctx.Done():
		return client.Interrupted(ctx, d.lastErr)
	}
}

func (d *delivery) rerouted() bool { return !slices.Equal(d.urls, d.client.URLsOf(d.route)) }

func (d *delivery) send(ctx context.Context, request policy.Request) {
	if hangUp := d.hangUps[request]; hangUp != nil {
		hangUp()
	}
	ctx, d.hangUps[request] = context.WithCancel(ctx)
	url := d.urls[request.Gateway]
	if d.trace.Sent != nil {
		d.trace.Sent(url)
	}
	post := rpc.Post{
		Path: rpc.CastPath, Body: d.data, Tickets: d.tickets.shown(),
		Held: func(place rpc.Place, ticket string) {
			d.tell(ctx, report{from: request, held: place, ticket: ticket})
		},
		Alive:      func() { d.tell(ctx, report{from: request, held: rpc.Still}) },
		OutOfTouch: func() { d.tell(ctx, report{from: request, held: rpc.Still, outOfTouch: true}) },
	}
	if request.Stub {
		post.Path, post.Body = rpc.StubPath, d.stub.Bytes()
	}
	posting, connected := ctx, func() {}
	if wait, matters := d.policy.ConnectWait(request); matters {
		unconnected := time.AfterFunc(wait, func() { d.tell(ctx, report{from: request, unconnected: true}) })
		connected = func() { unconnected.Stop() }
		posting = rpc.OnConnected(ctx, connected)
	}
	go func() {
		stack.Grow()
		answer, err := post.To(posting, d.http, url)
		connected()
		r := report{from: request, room: answer.GetRoom(), pause: time.Duration(answer.GetPauseMs()) * time.Millisecond, outOfTouch: answer.GetOutOfTouch(), err: err}
		r.fate = d.provedBy(err)
		if receipt := answer.GetReceipt(); receipt != nil {
			if r.err = d.checkReceipt(ctx, url, receipt); r.err == nil {
				r.fate = &fate{receipt: receipt}
			}
		}
		d.tell(ctx, r)
	}()
}

func (d *delivery) checkReceipt(ctx context.Context, url string, receipt *api.Receipt) error {
	return d.client.Learning(ctx, url, func() error {
		return d.client.checkReceiptOf(receipt, d.stub.Poll, d.stub.Credential.Serial, uint32(d.stub.Turn))
	})
}

func (d *delivery) tell(ctx context.Context, r report) {
	r.ctx = ctx
	select {
	case d.reports <- r:
	case <-ctx.Done():
	}
}

func (d *delivery) hear(ctx context.Context, r report) {
	if r.ctx.Err() != nil {
		return
	}
	url, now := d.urls[r.from.Gateway], time.Now()
	if r.err != nil {
		d.lastErr = fmt.Errorf("gateway %s: %w", url, r.err)
	}
	switch {
	case errors.Is(r.err, client.ErrFalseAnswer):
		d.policy.Lied(r.from.Gateway)
	case client.Unreached(r.err):
		d.policy.Broke(r.from, now)
	case r.err != nil && d.stub.IsNotice() && !api.ReasonOf(r.err).Retryable():
		d.policy.Lied(r.from.Gateway) // only the voter's look-ups end a notice
	case r.err != nil:
		d.policy.Refused(r.from, api.ReasonOf(r.err), now)
		d.noteRefusal(ctx, r.from.Gateway, r.err)
	case r.unconnected:
		d.policy.Unconnected(r.from, now)
	case r.room:
		d.policy.Room(r.from.Gateway, now)
	case r.pause > 0:
		d.policy.Paused(r.from.Gateway, r.pause, now)
	case r.held == rpc.Late:
		d.policy.Late(r.from, now)
	default:
		d.policy.Held(r.from, now)
	}
	if r.outOfTouch {
		d.policy.OutOfTouch(r.from.Gateway)
	}
	if r.held == rpc.InLine && d.trace.InLine != nil {
		d.trace.InLine(url)
	}
	isTaken := api.ReasonOf(r.err) == api.Reason_REASON_ALREADY_VOTED
	if (isTaken || r.outOfTouch || (r.held == rpc.Late && d.tickets.texts == nil)) && d.trace.inDoubt != nil {
		d.trace.inDoubt()
	}
	if r.ticket != "" {
		d.noteTicket(url, r.ticket)
	}
}

func (d *delivery) noteRefusal(ctx context.Context, gateway int, refusal error) {
	reason := api.ReasonOf(refusal)
	if d.trace.Refused != nil {
		d.trace.Refused(d.urls[gateway], reason)
	}
	if !reason.Retryable() && d.refusals[gateway] == nil {
		d.refusals[gateway] = refusal
		go d.demandProof(ctx, d.urls[gateway], reason)
	}
}

func (d *delivery) noteTicket(giver, ticket string) {
	if d.trace.GaveTicket != nil {
		d.trace.GaveTicket(giver)
	}
	if !d.tickets.keep(giver, ticket) {
		return
	}
	d.policy.Ticketed()
	if d.trace.Ticketed != nil {
		d.trace.Ticketed(d.tickets.saved())
	}
}

// tickets has one from each of the first gateways that gave one. Each is saved with its
// giver, so that a liar cannot fill the few places for them, however often the ballot is cast.
type tickets struct{ givers, texts []string }

func readTickets(saved []string) *tickets {
	t := new(tickets)
	for _, line := range saved {
		if giver, ticket, ok := strings.Cut(line, " "); ok {
			t.keep(giver, ticket)
		}
	}
	return t
}

func (t *tickets) keep(giver, ticket string) (kept bool) {
	if len(t.givers) == rpc.MaxTickets || slices.Contains(t.givers, giver) {
		return false
	}
	t.givers, t.texts = append(t.givers, giver), append(t.texts, ticket)
	return true
}

func (t *tickets) shown() []string { return slices.Clone(t.texts) }

func (t *tickets) saved() (lines []string) {
	for i, giver := range t.givers {
		lines = append(lines, giver+" "+t.texts[i])
	}
	return lines
}
