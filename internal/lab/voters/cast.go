package voters

import (
	"cmp"
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

const retryAfter = 100 * time.Millisecond

// A sender is how one submission reaches the network.
type sender struct {
	cast func(context.Context, []byte) (*api.Receipt, error)
	// sleep has the voter's device do nothing until a function returns.
	sleep func(until func())
}

// cast sends one submission until it has a receipt or a lasting refusal. The device is nil if voters share a client.
func (c *Crowd) cast(ctx context.Context, b *booth, number int, due float64, data []byte, d *device) {
	submission, digest := b.submissions[number], voting.BallotDigest(data)
	cast := history.Cast{
		Poll: b.plan.Index, Number: number, Kind: submission.Kind, Serial: submission.Serial, Turn: submission.Turn, Answer: submission.Answer,
		Ballot: history.Short(digest[:]), Scheduled: due, Sent: c.Log.Now(), Size: len(data),
	}
	via := sender{c.Cast, func(until func()) { until() }}
	if d != nil {
		defer func() { d.drop() }()
		// The ballot was made ahead, but a real one could not be until now. If the poll has ended, casting says so.
		d.Open(ctx, b.poll.Job.GetId())
		via, cast.Began, cast.Sent = sender{d.Cast, d.sleep}, cast.Sent, c.Log.Now()
	}
	receipt, err := c.send(ctx, via, &cast, submission.Nap, data)
	cast.Answered = c.Log.Now()
	switch reason := api.ReasonOf(err); {
	case err == nil:
		cast.Receipt = history.Fingerprint(receipt.ByLeaf())
	case reason.Retryable() || reason == api.Reason_REASON_UNSPECIFIED:
		cast.Error = err.Error()
	default:
		cast.Refusal = reason.Name()
	}
	c.Log.Add(history.Event{Cast: &cast})
}

// send records in cast what happens on the way. A voter shows their tickets whenever they cast again.
func (c *Crowd) send(ctx context.Context, via sender, cast *history.Cast, nap plan.Nap, data []byte) (*api.Receipt, error) {
	var left atomic.Pointer[float64]
	defer func() { cast.Left = *cmp.Or(left.Load(), new(0.0)) }()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(wrote httptrace.WroteRequestInfo) {
		if wrote.Err == nil {
			left.CompareAndSwap(nil, new(c.Log.Now()))
		}
	}})
	trace := c.trace(cast)
	trace.Ticketed = func(tickets []string) { trace.Tickets = tickets }
	keepTrying := func(ctx context.Context) (*api.Receipt, error) {
		receipt, err := via.cast(voting.WithCastTrace(ctx, trace), data)
		for api.ReasonOf(err).Retryable() && ctx.Err() == nil {
			time.Sleep(retryAfter)
			receipt, err = via.cast(voting.WithCastTrace(ctx, trace), data)
		}
		return receipt, err
	}
	if nap.For > 0 {
		awake, cancel := context.WithTimeout(ctx, history.Duration(nap.After))
		defer cancel()
		if receipt, err := keepTrying(awake); err == nil || awake.Err() == nil {
			return receipt, err
		}
		cast.Slept = c.Log.Now()
		via.sleep(func() { c.Log.Sleep(ctx, cast.Slept+nap.For) })
		cast.Woke = c.Log.Now()
	}
	return keepTrying(ctx)
}

// trace records in cast what each gateway says.
func (c *Crowd) trace(cast *history.Cast) voting.CastTrace {
	try := func(url string) *history.Try { return cast.Try(cmp.Or(c.Gateways[url], url), c.Log.Now()) }
	inLine := func(url string) { try(url).InLine = cmp.Or(try(url).InLine, new(c.Log.Now())) }
	return voting.CastTrace{
		Sent:       func(url string) { try(url) },
		GaveTicket: inLine,
		Refused:    func(url string, reason api.Reason) { try(url).Refusal = reason.Name() },
	}
}
