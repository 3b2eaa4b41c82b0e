package voting

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// noticeAfter is how long a change waits for its parent before it asks for a ticket without it.
const noticeAfter = 200 * time.Millisecond

// A Notice is what a change keeps between tries, until it is made. The zero value is for a first try.
type Notice struct {
	Salt    string   `json:"salt"`
	Digest  []byte   `json:"digest"`
	Tickets []string `json:"tickets"`
	// Began is the [ChangeOfLast]'s at its first try.
	Began time.Time `json:"began,omitzero"`
}

// A ChangeOfLast replaces whichever ballot is a voter's last, unless that was counted after the change began.
type ChangeOfLast struct {
	Pass    client.Pass
	Code    ChangeCode
	Answers []Answer
	// Began is when the voter asked for it, by this computer's clock. Zero means now.
	Began time.Time
	// Notice is brought up to date before the context's [CastTrace] hears of a ticket. One of another change is replaced.
	Notice *Notice
}

// MakeChangeOfLast is [Client.Replaceable] and then [Poll.MakeChange]. If the parent is slow to come, as while the
// ledger is out, it gets the change its tickets meanwhile. Cast it at once, with those of its [Notice]. It may give [ErrLaterVote].
func (c *Client) MakeChangeOfLast(ctx context.Context, poll *Poll, change ChangeOfLast) (*Ballot, error) {
	pass, kept := change.Pass, change.Notice
	change.Began = cmp.Or(change.Began, time.Now())
	var parent ballot.Stub
	var unfetched error
	fetched := make(chan struct{})
	fetch := func(began time.Time) {
		parent, unfetched = c.awaitReplaceable(rpc.WithNotice(ctx), poll, pass.Serial, began)
		close(fetched)
	}
	makeBy := func(finish func(ballot.Stub) ([]byte, ballot.Opening, error)) (*Ballot, error) {
		if <-fetched; unfetched != nil {
			return nil, unfetched
		}
		return poll.makeChange(pass, func() ([]byte, ballot.Opening, error) { return finish(parent) })
	}
	isFirstTry := kept.Salt == ""
	if isFirstTry {
		go fetch(change.Began)
		select {
		case <-fetched:
			return makeBy(func(parent ballot.Stub) ([]byte, ballot.Opening, error) {
				return poll.crypto.MakeChange(pass, change.Code, parent, change.Answers)
			})
		case <-time.After(noticeAfter):
		}
	}
	notice, finish, err := change.makeNotice(poll)
	if err != nil {
		return nil, err
	}
	if !isFirstTry {
		go fetch(kept.Began)
	}
	stop := c.giveNotice(ctx, notice, kept)
	made, err := makeBy(finish)
	// Only these refusals rest on no gateway's word: the code is wrong, or a receipt shows a later vote or the last turn.
	if told := stop(); errors.Is(err, ballot.ErrBadChange) || errors.Is(err, ErrLaterVote) || errors.As(err, new(noTurnLeft)) {
		c.withdrawNotice(ctx, notice.Withdrawal(pass), told)
	}
	if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE && len(kept.Tickets) > 0 {
		err = api.Refuse(api.Reason_REASON_NOT_COUNTED, "the change came in time, but poll %d was sealed before it could be made", poll.Job.Id)
	}
	return made, err
}

func (change ChangeOfLast) makeNotice(poll *Poll) (ballot.Stub, func(ballot.Stub) ([]byte, ballot.Opening, error), error) {
	kept := change.Notice
	kept.Salt = cmp.Or(kept.Salt, rand.Text())
	notice, finish, err := poll.crypto.MakeNotice(change.Pass, change.Code, change.Answers, kept.Salt)
	if digest := notice.NoticeDigest(); err == nil && !bytes.Equal(digest[:], kept.Digest) {
		kept.Digest, kept.Tickets, kept.Began = digest[:], nil, time.Time{}
	}
	kept.Began = cmp.Or(kept.Began, change.Began)
	return notice, finish, err
}

// CastOrGiveNotice is [Client.Cast] for a change whose parent may have been replaced elsewhere. In an outage a gateway
// cannot prove that, or may not know it, so notice is then given of a fallback. After AlreadyVoted, give that to [Client.MakeChangeOfLast].
// The trace's InLine may then be called from two goroutines.
func (c *Client) CastOrGiveNotice(ctx context.Context, poll *Poll, data []byte, fallback ChangeOfLast, noticed func([]string)) (*api.Receipt, error) {
	trace, _ := ctx.Value(castTraceKey{}).(CastTrace)
	end := func(error) {}
	trace.inDoubt = sync.OnceFunc(func() {
		notice, _, err := fallback.makeNotice(poll)
		if err != nil {
			return // which cannot be, of answers that the change was made from
		}
		stop := c.giveNotice(WithCastTrace(ctx, CastTrace{Ticketed: noticed, InLine: trace.InLine}), notice, fallback.Notice)
		end = func(err error) {
			if told := stop(); err == nil {
				c.withdrawNotice(ctx, notice.Withdrawal(fallback.Pass), told)
			}
		}
	})
	receipt, err := c.Cast(WithCastTrace(ctx, trace), data)
	end(err)
	return receipt, err
}

// awaitReplaceable also waits out boxes that are down, as a ballot would.
func (c *Client) awaitReplaceable(ctx context.Context, poll *Poll, serial uint32, began time.Time) (ballot.Stub, error) {
	for {
		parent, err := c.replaceableSince(ctx, poll, serial, began)
		if !api.ReasonOf(err).Retryable() || sleep.For(ctx, time.Second) != nil {
			return parent, err
		}
		if job, _ := c.Job(ctx, poll.Job.Id); job.GetSealed() != nil || job.GetFinal() != nil {
			return parent, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d was sealed before its boxes gave the ballot to replace", poll.Job.Id)
		}
	}
}

// giveNotice keeps a voter awaited until it is stopped. That returns the gateways which may have had the notice.
func (c *Client) giveNotice(ctx context.Context, notice ballot.Stub, kept *Notice) (stop func() (told map[string]bool)) {
	trace, _ := ctx.Value(castTraceKey{}).(CastTrace)
	trace.Confirm = func(ctx context.Context) error { // there is nothing to upload
		<-ctx.Done()
		return ctx.Err()
	}
	ticketed := trace.Ticketed
	trace.Tickets, trace.Ticketed = kept.Tickets, func(tickets []string) {
		if kept.Tickets = tickets; ticketed != nil {
			ticketed(tickets)
		}
	}
	told, sent := map[string]bool{}, trace.Sent
	trace.Sent = func(url string) {
		if told[url] = true; sent != nil {
			sent(url)
		}
	}
	ctx, cancel := context.WithCancel(WithCastTrace(ctx, trace))
	var sending sync.WaitGroup
	sending.Go(func() {
		c.LearnRoute(ctx, notice.Poll)
		if to, err := c.RouteOf(ctx, notice.Poll); err == nil {
			_, _ = c.deliver(ctx, nil, notice, to)
		}
	})
	return func() map[string]bool {
		cancel()
		sending.Wait()
		return told
	}
}

// withdrawNotice keeps gateways from reporting a voter as given up. If it fails, the result may warn.
func (c *Client) withdrawNotice(ctx context.Context, withdrawal ballot.Stub, urls map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, client.WitnessWait)
	defer cancel()
	post := rpc.Post{Path: rpc.StubPath, Body: withdrawal.Bytes()}
	var sending sync.WaitGroup
	for url := range urls {
		sending.Go(func() { _, _ = post.To(ctx, c.HTTP(), url) })
	}
	sending.Wait()
}
