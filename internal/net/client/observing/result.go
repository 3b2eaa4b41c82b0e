package observing

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// QuestionResult is the outcome of one question: each option's total and, as its
// kind allows, means, medians, variances, the pairwise matrix and the winners.
type QuestionResult = outcome.Question

// Values describes the values that one option was given.
type Values = outcome.Values

// A Decision says who wins one question.
type Decision = records.Decision

// GroupResult is the outcome among one group of voters.
type GroupResult = records.GroupOutcome

// Preferences are the options that one voter ranked, from the best down.
type Preferences = records.Preferences

// A Result is a complete poll whose record is proven to be in the log, and
// whose counts are proved to be the decryption of the total committed there.
// It does not show that the total is the sum of real ballots: Q keepers' boxes, or before edition 3
// a threshold of members, could have signed a false one. That is for package audit to show.
type Result struct {
	Job *api.Job
	// Counts has one entry for each counter, over all questions in order: first
	// everyone's, and then each group's, which are zero if it was withheld.
	Counts    []uint64
	Questions []QuestionResult
	Decisions []Decision
	Groups    []GroupResult
	// Precincts has the rankings of a question by transferable vote. Their order says nothing of who cast them.
	Precincts [][]Preferences
	// Conditions say who was asked which question. They are missing if the poll's details could not be had.
	Conditions []*api.Condition
	// Wide says that the record has no counts, so these were worked out from the shares.
	Wide bool
	// Private says that it is still locked, and was opened with its organiser's key.
	Private bool
	// Paper is nil unless it comes from [Result.WithPaper].
	Paper *Paper
	// Inquorate says how its meeting lacked a quorum, if it did. Only a console can set that, since the network knows no attendance.
	Inquorate string

	// Unproved says that the proofs of the decryption have outlived their retention, or were waived. The counts are then the signed log's word.
	Unproved bool
	// Trusted says in words what was not checked. Show it with the result.
	Trusted []string
	// Signers are the members on whose word the ballots were taken, as the log names them.
	Signers []Signer
	// ShutOut has the signs that voters who came in time were not counted. If it
	// says that this is possible, show its sentences beside the margin.
	ShutOut ShutOut
}

// A ShutOut is read from a poll's seal, and from its gateways' notes.
type ShutOut = seal.ShutOut

// A Signer is a member that vouched for batches of ballots.
type Signer = evidence.Signer

func newResult(ctx context.Context, job *api.Job, opened records.Opened) (*Result, error) {
	final := job.GetFinal()
	read, err := records.ReadOutcome(ctx, job, opened)
	if err != nil {
		return nil, err
	}
	return &Result{
		Job:       job,
		Counts:    opened.Counts,
		Wide:      opened.Wide,
		Precincts: opened.Precincts,
		Questions: read.Questions,
		Decisions: read.Decisions,
		Groups:    read.Groups,
		Trusted:   []string{evidence.TrustedBallots, evidence.TrustedKey},
		Signers:   evidence.Signers(job, final.GetBatchesSigned()),
	}, nil
}

// Result fetches and verifies a poll's result. A poll that has failed gives a
// [*client.FailedError], and one that is not yet final a refusal as TooEarly. To wait
// for a result, use an [Observer]. One that awaits its release gives a [*LockedError].
func (c *Client) Result(ctx context.Context, id uint64) (*Result, error) {
	return c.ResultFor(ctx, c.Key, id)
}

// ResultFor is [Client.Result], but also opens a locked result if the key is its organiser's.
func (c *Client) ResultFor(ctx context.Context, key ed25519.PrivateKey, id uint64) (*Result, error) {
	absence := c.newAbsence(c.OnProofsAway)
	ended, err := client.Ask(ctx, c.Client, client.Question[ending]{
		First:    id,
		Patience: client.BulkPatience,
		Large:    true,
		Present:  true,
		Put: func(ctx context.Context, g *client.Gateway) (ending, error) {
			ended, err := c.resultFrom(ctx, g, id)
			absence.note(g, ended.job, err)
			return ended, err
		},
	})
	if api.ReasonOf(err) == api.Reason_REASON_GONE {
		return c.loggedResult(ctx, key, id, err)
	}
	if err != nil {
		return nil, err
	}
	if err := client.Failure(ended.job); err != nil {
		return nil, err
	}
	return c.openResult(ctx, key, ended)
}

// ResultWithoutProofs is [Client.Result] for whoever cannot wait for a poll's boxes, and so takes the signed log's word.
// It is never a fallback: gateways could then have any result go unproved, by holding its proofs back.
func (c *Client) ResultWithoutProofs(ctx context.Context, id uint64) (*Result, error) {
	job, err := client.ReadPresent(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (client.ProvenJob, error) {
		return c.endedFrom(ctx, g, &api.GetJobRequest{Id: id})
	})
	if err != nil {
		return nil, err
	}
	if err := client.Failure(job.Record); err != nil {
		return nil, err
	}
	return c.unprovedResult(ctx, c.Key, job.Record, evidence.TrustedWaived)
}

func (c *Client) openResult(ctx context.Context, key ed25519.PrivateKey, ended ending) (*Result, error) {
	pad, private, err := c.padOf(ctx, ended, key)
	if err != nil {
		return nil, err
	}
	opened, err := ended.open(pad)
	if err != nil {
		return nil, err
	}
	result, err := c.resultOf(ctx, ended.job, opened, c.awaitNotes(ctx, ended.job, finding{}))
	if err != nil {
		return nil, err
	}
	result.Private = private
	return result, nil
}

// An ending is a final poll, and what its shares open if it is complete.
type ending struct {
	job  *api.Job
	open func(pad []byte) (records.Opened, error)
	// unproved says that nothing is to be asked of its boxes.
	unproved bool
}

// loggedResult is for a poll whose proofs are said to be gone. Before their time, that is no reason to do without them.
func (c *Client) loggedResult(ctx context.Context, key ed25519.PrivateKey, id uint64, gone error) (*Result, error) {
	job, err := c.Job(ctx, id)
	if err != nil || job.GetStage() != api.Stage_STAGE_COMPLETE || !client.Outlived(c.Trusted(), job) {
		return nil, gone
	}
	return c.unprovedResult(ctx, key, job, evidence.TrustedCounts)
}

func (c *Client) unprovedResult(ctx context.Context, key ed25519.PrivateKey, job *api.Job, trusted string) (*Result, error) {
	open := func(pad []byte) (records.Opened, error) { return c.openUnproved(ctx, job, pad) }
	result, err := c.openResult(ctx, key, ending{job: job, open: open, unproved: true})
	if err != nil {
		return nil, err
	}
	result.Unproved, result.Trusted = true, append(result.Trusted, trusted)
	return result, nil
}

// openUnproved needs only what the ledger keeps for good.
func (c *Client) openUnproved(ctx context.Context, job *api.Job, pad []byte) (records.Opened, error) {
	params, err := records.ParamsOf(c.Evidence().Profile, job.GetId(), job.Spec())
	if err != nil {
		return records.Opened{}, err
	}
	if !records.Wide(params) {
		return evidence.Open(params, job, nil, nil, pad)
	}
	total, err := c.Blob(ctx, job.GetClosed().GetTotalHash())
	blobs := make([][]byte, len(job.GetFinal().GetShares()))
	for i := 0; i < len(blobs) && err == nil; i++ {
		blobs[i], err = c.Blob(ctx, job.Final.Shares[i].GetProofHash())
	}
	if err != nil {
		return records.Opened{}, err
	}
	return evidence.Open(params, job, total, blobs, pad)
}

// resultOf reads a verified record. Whether it has a warning follows from its seal, whatever the notes say.
func (c *Client) resultOf(ctx context.Context, job *api.Job, opened records.Opened, notes []*api.LeftInLine) (*Result, error) {
	result, err := newResult(ctx, job, opened)
	if err != nil {
		return nil, err
	}
	result.Conditions, result.ShutOut = c.conditionsOf(ctx, job), seal.Examine(job, notes)
	return result, nil
}

// conditionsOf does not wait long: the counts are right without them.
func (c *Client) conditionsOf(ctx context.Context, job *api.Job) []*api.Condition {
	if questions := job.Spec().GetQuestions(); len(questions) < 2 || !slices.ContainsFunc(questions[1:], records.MayBeBlank) {
		return nil
	}
	ctx, cancel := client.WithStallTimeout(ctx, client.GraveWait)
	defer cancel()
	details, _ := c.Details(ctx, job)
	return details.GetConditions()
}

// ShutOut fetches what the gateways of a sealed poll have logged of their lines,
// which they may do after it has ended. If a note is missing it asks a second
// gateway, since no proof shows that there is none.
func (c *Client) ShutOut(ctx context.Context, job *api.Job) (ShutOut, error) {
	notes, err := c.notesOf(ctx, job, finding{})
	return seal.Examine(job, notes), err
}

// endedFrom refuses as TooEarly if a poll is not final.
func (c *Client) endedFrom(ctx context.Context, g *client.Gateway, request *api.GetJobRequest) (client.ProvenJob, error) {
	request.AtLeast = api.Stage_STAGE_COMPLETE
	job, err := c.JobFrom(ctx, g, request)
	if err == nil && !job.Record.GetStage().Final() {
		err = api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no result yet: it is in stage %s", request.Id, job.Record.GetStage().Name())
	}
	return job, err
}

// resultFrom takes everything from one gateway. The log does not name the
// slices, so a share that fails may be the fault of whoever supplied them.
// If only those or the proofs cannot be had, the record comes with the error.
func (c *Client) resultFrom(ctx context.Context, g *client.Gateway, id uint64) (ending, error) {
	job, err := c.endedFrom(ctx, g, &api.GetJobRequest{Id: id, WithTotal: true})
	switch {
	case err != nil:
		return ending{}, err
	case client.Failure(job.Record) != nil:
		return ending{job: job.Record}, nil
	}
	shares := job.Record.GetFinal().GetShares()
	members := make([]uint32, len(shares))
	for i, share := range shares {
		members[i] = share.GetMember()
	}
	check, err := client.PrepareFrom(ctx, g, job.Job, members)
	if err != nil {
		return ending{job: job.Record}, err
	}
	proofs, err := client.ProofsFrom(ctx, g, id, check, shares)
	if err != nil {
		return ending{job: job.Record}, err
	}
	if err := client.VerifyShares(check, job.Answer.GetTotal(), job.Record.GetClosed().GetWithheld(), proofs); err != nil {
		return ending{}, client.FalseAnswer(err)
	}
	record := client.AddProgress(job.Record, job.Answer.GetJob())
	if record.Spec().Locked() {
		// The tally must wait for the pad, and a false total is this gateway's fault.
		_, err := records.Total(job.Crypto.Params(), record, job.Answer.GetTotal())
		return ending{job: record, open: func(pad []byte) (records.Opened, error) { return check.Finish(record, pad) }}, client.FalseAnswer(err)
	}
	opened, err := check.Finish(record, nil)
	return ending{job: record, open: func([]byte) (records.Opened, error) { return opened, nil }}, client.FalseAnswer(err)
}
