package voting

import (
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	kinds "github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// An Answer is a voter's reply to one question. If the question asks for picks, it
// lists the picked options, numbered from 0. Otherwise it has an entry for each option:
//
//	scale, number    its value, or NoAnswer if the question is optional
//	budget           its points
//	quadratic        its votes, below zero if against
//	ranking, Borda   its place, from 1; with ties, places may repeat, and NoAnswer is below them all
type Answer = kinds.Answer

// NoAnswer stands for an option that the voter passes over.
const NoAnswer = kinds.NoAnswer

// A Challenge reveals what a ballot holds, and cannot be cast. Its JSON is the
// file that "quorumglass ballot check" takes, and its Digest method gives the
// [BallotDigest] of the ballot.
type Challenge = ballot.Challenge

// Errors of making and checking ballots, for [errors.Is].
var (
	ErrInvalidAnswer = kinds.ErrInvalidAnswer
	ErrWrongOpening  = ballot.ErrWrongOpening
)

// A Poll can make ballots. It is safe for concurrent use.
type Poll struct {
	// Job is the poll's record when it was opened. Its Spec holds the questions.
	Job *api.Job
	// IsProvisional says that its key may be false. Its ballots must be cast with that in their [CastTrace], at every try.
	IsProvisional bool

	crypto *ballot.Poll
	// guess is set if its choice has yet to be confirmed.
	guess *guess
	// standsAlone says that it is known to be part of no election.
	standsAlone bool
	// cell is that of the voter for whom it was chosen, if it was. beside has the other contests of their ballot.
	cell   *uint32
	beside []uint64
}

// Open waits until a poll has its key, and checks the key and the questions
// against the signed log. A poll that has failed gives a [*client.FailedError]. One
// that has closed opens all the same: it is for the ledger to refuse a ballot.
func (c *Client) Open(ctx context.Context, id uint64) (*Poll, error) {
	return c.open(ctx, id, func(ctx context.Context, g *client.Gateway, id uint64) (*Poll, error) {
		return pollFrom(ctx, g, id, c.JobFrom)
	})
}

// OpenToVote is [Client.Open] for a voter who needs a ticket. In a handover's pause the poll is provisional.
func (c *Client) OpenToVote(ctx context.Context, id uint64) (*Poll, error) {
	return c.open(ctx, id, func(ctx context.Context, g *client.Gateway, id uint64) (*Poll, error) {
		return pollFrom(ctx, g, id, c.JobToVoteFrom)
	})
}

// confirmKey waits until the present era proves a ballot's poll, and checks that the ballot was made for that key.
// One that was made for a forger's would show its vote.
func (c *Client) confirmKey(ctx context.Context, id uint64, data []byte) error {
	poll, err := c.Open(ctx, id)
	if err != nil {
		return err
	}
	if _, err := poll.crypto.Verify(data); err != nil {
		return api.Refuse(api.Reason_REASON_BAD_PROOF, "the ballot was not sent, since it is not for poll %d as the present keepers prove it: %v", id, err)
	}
	return nil
}

// open returns nil if from does.
func (c *Client) open(ctx context.Context, id uint64, from func(context.Context, *client.Gateway, uint64) (*Poll, error)) (*Poll, error) {
	for {
		p, err := client.ReadToVote(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (*Poll, error) { return from(ctx, g, id) },
			func(p *Poll) bool { return p != nil && p.IsProvisional })
		if p == nil || err != nil {
			return nil, err
		}
		if err := client.Failure(p.Job); err != nil {
			return nil, err
		}
		if p.crypto != nil {
			return p, nil
		}
		for job, err := range c.Follow(ctx, id) {
			if err != nil {
				return nil, err
			}
			if job.GetStage() >= api.Stage_STAGE_VOTING {
				break
			}
		}
	}
}

// pollFrom leaves crypto unset for a poll that has no key yet, or has failed.
func pollFrom(ctx context.Context, g *client.Gateway, id uint64, jobFrom func(context.Context, *client.Gateway, *api.GetJobRequest) (client.ProvenJob, error)) (*Poll, error) {
	job, err := jobFrom(ctx, g, &api.GetJobRequest{Id: id, WithKey: true, AtLeast: api.Stage_STAGE_VOTING})
	if err != nil {
		return nil, err
	}
	return pollOf(job)
}

func pollOf(job client.ProvenJob) (p *Poll, err error) {
	p = &Poll{Job: client.AddProgress(job.Record, job.Answer.GetJob()), IsProvisional: job.IsProvisional}
	if p.Job.GetKeyed() == nil || client.Failure(p.Job) != nil {
		return p, nil
	}
	if len(job.Answer.GetKey()) == 0 && p.Job.GetStage().Final() {
		return nil, api.Refuse(api.Reason_REASON_GONE, "poll %d ended so long ago that its key is no longer kept", p.Job.Id)
	}
	p.crypto, err = job.Poll(job.Answer.GetKey())
	return p, client.FalseAnswer(err)
}

// A Ballot is an encrypted vote with its proof. Either cast it or challenge it.
type Ballot struct {
	// Data is what [Client.Cast] takes. It reveals nothing of the vote. Keep it
	// until there is a receipt: these bytes can be sent again, and another
	// ballot from the same pass cannot.
	Data []byte

	opening ballot.Opening
}

// String leaves out the vote, so that it cannot leak through a log line.
func (b Ballot) String() string { return fmt.Sprintf("ballot %x", BallotDigest(b.Data)) }

// Make encrypts one answer for each of the poll's questions. It sends nothing.
func (p *Poll) Make(pass client.Pass, answers []Answer) (*Ballot, error) {
	return p.make(pass, func() ([]byte, ballot.Opening, error) { return p.crypto.Make(pass, answers) })
}

func (p *Poll) make(pass client.Pass, encrypt func() ([]byte, ballot.Opening, error)) (*Ballot, error) {
	if err := p.crypto.CheckCredential(pass.Credential); err != nil {
		return nil, records.Refusal(err)
	}
	data, opening, err := encrypt()
	if err != nil {
		return nil, err
	}
	return &Ballot{Data: data, opening: opening}, nil
}

// Challenge returns what another device needs to check that this one encrypted
// the right answers. The ballot is then no secret: never cast or show its Data.
func (b *Ballot) Challenge() Challenge { return ballot.NewChallenge(b.Data, b.opening) }

// CheckChallenge checks that a challenged ballot holds the vote that is claimed
// for it, and returns that vote's answers.
func (p *Poll) CheckChallenge(challenge Challenge) ([]Answer, error) {
	if err := p.crypto.CheckChallenge(challenge); err != nil {
		return nil, fmt.Errorf("poll %d: %w", p.Job.GetId(), err)
	}
	return challenge.Answers, nil
}

// Crypto returns the poll's cryptographic context, for this module's own tools.
func (p *Poll) Crypto() *ballot.Poll { return p.crypto }
