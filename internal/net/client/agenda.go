package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// mostOpenOfARoll is the rules' limit.
const mostOpenOfARoll = 256

// A ChoiceError says that a standing roll has no open poll, or several.
type ChoiceError struct {
	Roll uint64
	// Open has their proved records.
	Open []*api.Job
}

func (e *ChoiceError) Error() string {
	if len(e.Open) == 0 {
		return fmt.Sprintf("roll %d has no open poll", e.Roll)
	}
	var names []string
	for _, job := range e.Open {
		names = append(names, fmt.Sprintf("%d, %q", job.Id, job.Spec().GetTitle()))
	}
	return fmt.Sprintf("roll %d has %d open polls: %s", e.Roll, len(e.Open), strings.Join(names, "; "))
}

// OpenFor is [Client.Open] for the poll that a pass's holder must mean: that whose own roll
// it names, or else the only open one of its standing roll. Failing that it gives a [*ChoiceError].
func (c *Client) OpenFor(ctx context.Context, pass Pass) (*Poll, error) {
	poll, noPoll := c.Open(ctx, pass.RollID())
	if api.ReasonOf(noPoll) != api.Reason_REASON_NOT_FOUND || pass.Roll == 0 {
		return poll, noPoll
	}
	open, err := c.UnsealedOf(ctx, pass.Roll)
	if err != nil {
		return nil, err
	}
	// One that opens later is meant only if there is no other.
	if begun := slices.DeleteFunc(slices.Clone(open), opensLater); len(begun) > 0 {
		open = begun
	}
	if len(open) == 1 {
		return c.Open(ctx, open[0].Id)
	}
	if len(open) == 0 {
		if _, err := c.RollLeaves(ctx, pass.Roll, 0, 0); err != nil {
			return nil, noPoll
		}
	}
	return nil, &ChoiceError{pass.Roll, open}
}

// A MovedOnError says that answers were first given before a standing roll's open poll had opened, so they may be meant for another.
type MovedOnError struct {
	Open *api.Job
	// Counted is the earlier poll in which they are counted, if any.
	Counted uint64
}

func (e *MovedOnError) Error() string {
	text := fmt.Sprintf("nothing was cast in poll %d, %q, which has opened since this vote was first tried", e.Open.GetId(), e.Open.Spec().GetTitle())
	if e.Counted != 0 {
		text += fmt.Sprintf("; that try is counted in poll %d", e.Counted)
	}
	return text
}

// CheckMeant is for a vote that is tried again, and whose first try never learnt which poll was open. It may give a [*MovedOnError].
func (c *Client) CheckMeant(ctx context.Context, open *api.Job, firstTried time.Time) error {
	if open.RollID() == open.GetId() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	ahead, _ := read(ctx, c, c.arrivalFrom) // with no answer, this computer's clock must do
	if max(open.GetRequested().GetTimeMs(), open.Spec().GetOpensMs()) > firstTried.Add(ahead).UnixMilli() {
		return &MovedOnError{Open: open}
	}
	return nil
}

// CheckNoneSince is for a vote that names no poll, and repeats one that is counted. It gives a [*MovedOnError] if a later poll is open.
func (c *Client) CheckNoneSince(ctx context.Context, roll, counted uint64) error {
	if roll == counted {
		return nil
	}
	unsealed, err := c.UnsealedOf(ctx, roll)
	for _, job := range unsealed {
		if job.Id != counted && !opensLater(job) {
			return &MovedOnError{job, counted}
		}
	}
	return err
}

func opensLater(job *api.Job) bool { return job.Spec().GetOpensMs() > time.Now().UnixMilli() }

// UnsealedOf returns the proved records of a roll's polls that have yet to be sealed, oldest first.
// It joins two gateways' lists, since one could steer a vote to another poll by leaving the right one out.
func (c *Client) UnsealedOf(ctx context.Context, roll uint64) ([]*api.Job, error) {
	jobs, err := ask(ctx, c, question[[]*api.Job]{
		first: rand.Uint64(),
		put:   func(ctx context.Context, g *gateway) ([]*api.Job, error) { return c.unsealedFrom(ctx, g, roll) },
		doubt: always[[]*api.Job],
		merge: func(a, b []*api.Job) []*api.Job { return slices.Concat(a, b) },
	})
	slices.SortFunc(jobs, func(a, b *api.Job) int { return cmp.Compare(a.Id, b.Id) })
	return slices.CompactFunc(jobs, func(a, b *api.Job) bool { return a.Id == b.Id }), err
}

func (c *Client) unsealedFrom(ctx context.Context, g *gateway, roll uint64) (jobs []*api.Job, err error) {
	list, err := g.ballots.GetAgenda(ctx, &api.GetAgendaRequest{Roll: roll})
	if err != nil {
		return nil, err
	}
	items := slices.DeleteFunc(list.Items, func(item *api.GetAgendaResponse_Item) bool { return item.GetStage() > api.Stage_STAGE_VOTING })
	if len(items) > mostOpenOfARoll {
		return nil, falseAnswer(errors.New("it lists more open polls than a roll can have"))
	}
	for _, item := range items {
		// Asked for the key too, a gateway answers from its own copy.
		job, err := c.jobFrom(ctx, g, &api.GetJobRequest{Id: item.GetId(), WithKey: true, AtLeast: item.GetStage()})
		switch {
		case err != nil:
			return nil, err
		case job.Record.RollID() != roll:
			return nil, falseAnswer(fmt.Errorf("poll %d is not of roll %d", item.GetId(), roll))
		case job.Record.Stage <= api.Stage_STAGE_VOTING:
			jobs = append(jobs, job.Record)
		}
	}
	return jobs, nil
}
