package client

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// noticeAfter is how long a change waits for its parent before it asks for a ticket without it.
const noticeAfter = 200 * time.Millisecond

// MakeChangeOfLast is [Client.Replaceable] and then [Poll.MakeChange]. If the parent is slow to come, as while the
// ledger is out, it gets the change its tickets meanwhile, and gives them to the context's [CastTrace]. Cast it at once, with those.
func (c *Client) MakeChangeOfLast(ctx context.Context, poll *Poll, pass Pass, code ChangeCode, answers []Answer) (*Ballot, error) {
	var parent ballot.Stub
	var unfetched error
	fetched := make(chan struct{})
	go func() {
		parent, unfetched = c.awaitReplaceable(rpc.WithNotice(ctx), poll, pass.Serial)
		close(fetched)
	}()
	finish := func(parent ballot.Stub) ([]byte, ballot.Opening, error) {
		return poll.crypto.MakeChange(pass, code, parent, answers)
	}
	select {
	case <-fetched:
	case <-time.After(noticeAfter):
		notice, ofNotice, err := poll.crypto.MakeNotice(pass, code, answers)
		if err != nil {
			return nil, err
		}
		finish = ofNotice
		defer c.giveNotice(ctx, notice)()
		<-fetched
	}
	if unfetched != nil {
		return nil, unfetched
	}
	return poll.makeChange(pass, func() ([]byte, ballot.Opening, error) { return finish(parent) })
}

// awaitReplaceable also waits out boxes that are down, as a ballot would.
func (c *Client) awaitReplaceable(ctx context.Context, poll *Poll, serial uint32) (ballot.Stub, error) {
	for {
		parent, err := c.Replaceable(ctx, poll, serial)
		if !api.ReasonOf(err).Retryable() || sleep.For(ctx, time.Second) != nil {
			return parent, err
		}
		if job, _ := c.Job(ctx, poll.Job.Id); job.GetSealed() != nil || job.GetFinal() != nil {
			return parent, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d was sealed before its boxes gave the ballot to replace", poll.Job.Id)
		}
	}
}

// giveNotice keeps a voter awaited until it is stopped. If gateways refuse, the change still has its own chance.
func (c *Client) giveNotice(ctx context.Context, notice ballot.Stub) (stop func()) {
	trace, _ := ctx.Value(castTraceKey{}).(CastTrace)
	trace.Confirm = func(ctx context.Context) error { // there is nothing to upload
		<-ctx.Done()
		return ctx.Err()
	}
	ctx, cancel := context.WithCancel(WithCastTrace(ctx, trace))
	var sending sync.WaitGroup
	sending.Go(func() {
		c.learnRoute(ctx, notice.Poll)
		if to, err := c.route(ctx, notice.Poll); err == nil {
			_, _ = c.deliver(ctx, nil, notice, to)
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}
