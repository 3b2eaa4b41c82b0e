package voting

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A ChangeCode is the secret that, with their pass, lets a voter change their vote.
type ChangeCode = ballot.ChangeCode

// MakeChangeable is [Poll.Make] for a ballot that the same pass and code can replace, if the poll allows changes.
func (p *Poll) MakeChangeable(pass client.Pass, code ChangeCode, answers []Answer) (*Ballot, error) {
	return p.make(pass, func() ([]byte, ballot.Opening, error) { return p.crypto.MakeChangeable(pass, code, answers) })
}

// MakeChange makes the ballot that replaces the voter's last, whose stub is the parent. Cast it only once
// that has its receipt. It takes the very pass and code that made the parent, even if the voter has a newer pass.
func (p *Poll) MakeChange(pass client.Pass, code ChangeCode, parent ballot.Stub, answers []Answer) (*Ballot, error) {
	return p.makeChange(pass, func() ([]byte, ballot.Opening, error) { return p.crypto.MakeChange(pass, code, parent, answers) })
}

func (p *Poll) makeChange(pass client.Pass, encrypt func() ([]byte, ballot.Opening, error)) (*Ballot, error) {
	made, err := p.make(pass, encrypt)
	if errors.Is(err, ballot.ErrBadChange) {
		return nil, fmt.Errorf("%w: %w", api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the vote stays as it was"), err)
	}
	return made, err
}

// Replaceable fetches a voter's last ballot from the poll's boxes, for [Poll.MakeChange].
// If gateways show an earlier one, the change is for a turn that is taken, and is refused.
func (c *Client) Replaceable(ctx context.Context, poll *Poll, serial uint32) (ballot.Stub, error) {
	last, err := c.lastChangeable(ctx, poll, serial)
	if err != nil {
		return ballot.Stub{}, err
	}
	return c.ParentOf(ctx, poll, last)
}

func (c *Client) lastChangeable(ctx context.Context, poll *Poll, serial uint32) (*api.Receipt, error) {
	if poll.Job.Spec().GetChanges() == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "poll %d lets no vote be changed", poll.Job.Id)
	}
	return c.lastReceipt(ctx, poll.Job, serial)
}

// ErrLaterVote means that a change was not made, since the voter's last ballot was counted after it began. Its reason is AlreadyVoted.
var ErrLaterVote = api.Refuse(api.Reason_REASON_ALREADY_VOTED, "another ballot of this voter was counted after this change began, and it stands")

// replaceableSince is [Client.Replaceable] for a change that must not undo a later choice (journal/bugs/earlier-change-replaces-the-later.md).
func (c *Client) replaceableSince(ctx context.Context, poll *Poll, serial uint32, began time.Time) (ballot.Stub, error) {
	last, err := c.lastChangeable(ctx, poll, serial)
	if err != nil {
		return ballot.Stub{}, err
	}
	// Nobody chooses twice in an instant, and gateways cannot tell the time more closely.
	if time.Since(began).Abs() >= noticeAfter {
		counted, err := c.Evidence().KeptReceipt(last)
		if err != nil {
			return ballot.Stub{}, err
		}
		if isLater, _ := c.IsLater(ctx, counted.TimeMs, began); isLater {
			return ballot.Stub{}, ErrLaterVote
		}
	}
	return c.ParentOf(ctx, poll, last)
}

// noTurnLeft marks a refusal that a receipt proves.
type noTurnLeft struct{ error }

func (e noTurnLeft) Unwrap() error { return e.error }

// ParentOf is [Client.Replaceable] for the ballot of a receipt that has been checked. After [WithStub] it needs no network.
func (c *Client) ParentOf(ctx context.Context, poll *Poll, receipt *api.Receipt) (ballot.Stub, error) {
	row := receipt.GetRow().GetRow()
	if row.GetTurn() >= poll.Job.Spec().GetChanges() {
		return ballot.Stub{}, noTurnLeft{api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this vote has been changed as often as poll %d allows", poll.Job.Id)}
	}
	if stub, err := ballot.ParseStub(receipt.GetStub()); err == nil {
		if digest := stub.Digest(); bytes.Equal(digest[:], receipt.GetBallotDigest()) {
			return stub, nil
		}
	}
	ballots, err := c.BallotsOf(ctx, []*api.Row{row})
	if err != nil {
		return ballot.Stub{}, err
	}
	return ballot.StubOf(ballots[0])
}

// WithStub adds to a ballot's receipt what a change of it is made from, if it can be changed.
func WithStub(receipt *api.Receipt, data []byte) *api.Receipt {
	if stub, err := ballot.StubOf(data); err == nil && stub.Changeable() {
		receipt.Stub = stub.Bytes()
	}
	return receipt
}

// A Standing says whether a ballot that has a receipt is the one that counts.
type Standing string

// Replaced is proved. That a ballot is the Latest is the word of two gateways.
const (
	Unchecked Standing = "unchecked"
	Replaced  Standing = "replaced"
	Latest    Standing = "latest" // but it may yet be replaced
	Last      Standing = "final"
)

// StandingOf is for one turn of a voter, whose receipt has been checked. It names the voter to a gateway only if a later turn is allowed.
func (c *Client) StandingOf(ctx context.Context, id uint64, serial, turn uint32) (Standing, error) {
	job, err := c.AnyRecord(ctx, id)
	if err != nil {
		return Unchecked, err
	}
	if turn >= job.Spec().GetChanges() {
		return Last, nil
	}
	fates, err := c.latestFates(ctx, job, serial)
	switch {
	case err != nil:
		return Unchecked, err
	case fates.Voters[serial].Last.GetRow().GetRow().GetTurn() > turn:
		return Replaced, nil
	case fates.Ended:
		return Last, nil
	}
	return Latest, nil
}

// latestFates asks two gateways until the seal, since one could show an earlier turn as the last.
func (c *Client) latestFates(ctx context.Context, job *api.Job, serial uint32) (*evidence.BoxedFates, error) {
	return client.Ask(ctx, c.Client, client.Question[*evidence.BoxedFates]{
		First: rand.Uint64(),
		Mild:  true, // a gateway awaits a change only for V
		Put: func(ctx context.Context, g *client.Gateway) (*evidence.BoxedFates, error) {
			return c.BoxedFatesFrom(ctx, g, job, serial)
		},
		Doubt: func(fates *evidence.BoxedFates) bool { return !fates.Ended },
		Merge: func(a, b *evidence.BoxedFates) *evidence.BoxedFates {
			if b.Voters[serial].Turns > a.Voters[serial].Turns {
				return b
			}
			return a
		},
	})
}

// lastReceipt is [Client.Receipt] in a poll that allows changes.
func (c *Client) lastReceipt(ctx context.Context, job *api.Job, serial uint32) (*api.Receipt, error) {
	fates, err := c.latestFates(ctx, job, serial)
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_GONE:
		return c.lastKeptReceipt(ctx, job, serial)
	case err != nil:
		return nil, err
	case fates.Voters[serial].Last == nil:
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no ballot of voter %d has been counted in poll %d", serial, job.GetId())
	}
	return fates.Voters[serial].Last, nil
}

// lastKeptReceipt is for after the retention, when only receipts are left. That a later turn has none is then unproved.
func (c *Client) lastKeptReceipt(ctx context.Context, job *api.Job, serial uint32) (*api.Receipt, error) {
	for turn := job.Spec().GetChanges(); ; turn-- {
		receipt, err := client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (*api.Receipt, error) {
			return c.receiptFrom(ctx, g, job.GetId(), serial, turn)
		})
		if turn == 0 || api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
			return receipt, err
		}
	}
}
