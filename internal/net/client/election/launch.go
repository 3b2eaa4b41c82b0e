package election

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Launch pays for each contest of a draft exactly once, however often it is run with the same journal, or with an older copy of it.
type Launch struct {
	Client           *organising.Client
	Payer, Registrar ed25519.PrivateKey
	Journal          *Journal
	// Found, if set, is what [Seek] gave. Its contests are not paid for again, though the journal may lack them.
	Found *Election
	// Limit bounds the wait for one step.
	Limit func(context.Context) (context.Context, context.CancelFunc)
}

// ErrOtherDraft says that the journal is of another election.
var ErrOtherDraft = errors.New("this is not the election whose launch was begun")

// ErrOver says that it is too late to finish a launch.
var ErrOver = api.Refuse(api.Reason_REASON_TOO_LATE, "the close of the election that was begun has passed, so no more was paid for")

// CheckFunds refuses an election of which the payer could afford only a part. More is what its roll will cost.
func (l Launch) CheckFunds(ctx context.Context, quotes Quotes, more uint64) error {
	sum := quotes.Sum()
	cost := price.Add(sum.LeastTotal(), more)
	balance, err := l.Client.Balance(ctx, l.Payer.Public().(ed25519.PublicKey))
	if err == nil && balance < cost {
		return api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "the election costs %d and the account holds %d, so no contest was paid for", cost, balance)
	}
	return err
}

// Request pays for the contests that have no poll, and for those whose poll never got its key. It goes in the ballot's
// order, and stops at the first that fails. Even then it returns the election, with the polls that are known to exist.
func (l Launch) Request(ctx context.Context, d *Draft) (*Election, error) {
	e, err := d.bind(l.Journal.kept.Nonce[:])
	if err != nil {
		return nil, err
	}
	if err := l.checkSameDraft(d); err != nil {
		return nil, err
	}
	if l.Found != nil && !proto.Equal(l.Found.message, e.message) {
		return nil, ErrOtherDraft
	}
	if !l.Journal.HasContests() {
		l.Journal.kept.Closes = d.Closes()
	}
	var failure error
	for place, r := range d.Requests {
		saved, contest := note{l.Journal, place}, &e.Contests[place]
		contest.Voters = r.Voters
		if l.Found != nil && !l.Found.Contests[place].IsMissing() {
			contest.Job, contest.Details = l.Found.Contests[place].Job, l.Found.Contests[place].Details
			continue
		}
		if l.Found != nil && l.Found.Contests[place].Job != nil {
			saved.noteKeyless(l.Found.Contests[place].Job.Id)
		}
		if failure != nil && (saved.Saved() == nil || api.ReasonOf(failure).Retryable()) {
			continue
		}
		contest.Details = r.Details
		if contest.Job, err = l.requestOne(ctx, saved, r, failure == nil); err != nil {
			failure = cmp.Or(failure, fmt.Errorf("%q: %w", contest.Title, err))
		}
	}
	return e, failure
}

// checkSameDraft goes by the details, which have the whole ballot's titles and limits.
func (l Launch) checkSameDraft(d *Draft) error {
	for place, data := range l.Journal.kept.Writes {
		write, _, err := l.Client.ReadWrite(data)
		switch {
		case err != nil:
			return ErrDamagedJournal
		case place == rollPlace:
		case place < 0 || place >= len(d.Requests):
			return ErrOtherDraft
		case write.GetRequest().GetRoll() != d.Requests[place].Spec.Roll || !bytes.Equal(write.GetRequest().GetDetailsHash(), d.Requests[place].Spec.DetailsHash):
			return ErrOtherDraft
		}
	}
	return nil
}

// requestOne only finds an earlier try's poll unless it mayPay.
func (l Launch) requestOne(ctx context.Context, saved note, r Request, mayPay bool) (*api.Job, error) {
	ctx, cancel := l.Limit(ctx)
	defer cancel()
	var sign payment.Sign
	var signed []byte
	if mayPay {
		sign = func() (_ []byte, err error) {
			signed, err = l.sign(ctx, r, nonceOf(r, saved.kept.Keyless[saved.place]))
			return signed, err
		}
	}
	for {
		id, err := payment.Once(ctx, saved, l.Client.Settle, sign)
		if err != nil {
			return nil, err
		}
		if bytes.Equal(saved.Saved(), signed) {
			write, _, err := l.Client.ReadWrite(saved.Saved())
			return &api.Job{Id: id, Stage: api.Stage_STAGE_DRAWING, Requested: &api.Requested{Spec: write.GetRequest()}}, err
		}
		job, err := l.Client.Job(ctx, id)
		if err != nil || !neverOpened(job) || !mayPay {
			return job, err
		}
		if err := saved.giveUp(id); err != nil {
			return job, err
		}
	}
}

// sign goes by a fresh quote, since the earlier contests may have raised the charge.
func (l Launch) sign(ctx context.Context, r Request, nonce records.Nonce) ([]byte, error) {
	if l.Journal.IsOver() {
		return nil, ErrOver
	}
	quote, err := l.Client.Quote(ctx, r.Spec)
	if err != nil {
		return nil, err
	}
	return l.Client.SignOnRoll(ctx, l.Payer, l.Registrar, quote.Spec, r.Details, nonce)
}

// AwaitKeys brings the records of an election's polls up to where each has its key, or has failed to get one.
func (l Launch) AwaitKeys(ctx context.Context, e *Election) error {
	return EachPoll(ctx, e.Contests, records.MaxContests, func(ctx context.Context, place int, job *api.Job) (err error) {
		waitMs := min(job.Spec().GetDrawWindowMs(), job.Spec().GetClosesMs()-time.Now().UnixMilli()) + job.Spec().GetKeygenWindowMs()
		ctx, cancel := context.WithTimeout(ctx, time.Duration(max(waitMs, 0))*time.Millisecond+client.WriteTimeout)
		defer cancel()
		if job, err = awaitKey(ctx, l.Client.Client, job); err != nil {
			return err
		}
		if e.Contests[place].Job = job; neverOpened(job) {
			return client.Failure(job)
		}
		return nil
	})
}

// awaitKey also returns once a poll has failed.
func awaitKey(ctx context.Context, c *client.Client, job *api.Job) (*api.Job, error) {
	if job.GetStage() >= api.Stage_STAGE_VOTING {
		return job, nil
	}
	for later, err := range c.Follow(ctx, job.GetId()) {
		if err != nil || later.GetStage() >= api.Stage_STAGE_VOTING {
			return later, err
		}
	}
	return nil, ctx.Err()
}
