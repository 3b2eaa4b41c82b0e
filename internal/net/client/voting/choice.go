package voting

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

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
//
// It needs no ledger, so the choice may be only a guess. Cast its ballots with [Client.Confirmation].
func (c *Client) OpenFor(ctx context.Context, pass client.Pass) (*Poll, error) {
	if pass.Roll == 0 {
		return c.Open(ctx, pass.RollID())
	}
	poll, noPoll := c.open(ctx, pass.Roll, c.pollUnlessRollFrom)
	if poll != nil || (noPoll != nil && api.ReasonOf(noPoll) != api.Reason_REASON_NOT_FOUND) {
		return poll, noPoll
	}
	list, err := c.agendaOf(ctx, agendaQuery{roll: pass.Roll, orOld: true})
	if err == nil && list.oldMs != 0 && len(list.polls) == 0 {
		list, err = c.agendaOf(ctx, agendaQuery{roll: pass.Roll})
	}
	if err != nil {
		return nil, err
	}
	if len(list.polls) == 0 { // so there is no ticket to hurry for
		list = c.withWitness(ctx, agendaQuery{roll: pass.Roll}, list)
	}
	// One that opens later is meant only if there is no other.
	open := list.records()
	if begun := slices.DeleteFunc(slices.Clone(open), opensLater); len(begun) > 0 {
		open = begun
	}
	if len(open) == 1 {
		return c.openListed(ctx, list, open[0].Id)
	}
	if len(open) == 0 && noPoll != nil {
		if _, err := c.RollLeaves(ctx, pass.Roll, 0, 0); err != nil {
			return nil, noPoll
		}
	}
	return nil, &ChoiceError{pass.Roll, open}
}

// pollUnlessRollFrom returns nil if the number is proved to be a standing roll's, by a poll that names it.
func (c *Client) pollUnlessRollFrom(ctx context.Context, g *client.Gateway, id uint64) (*Poll, error) {
	poll, err := c.pollFrom(ctx, g, id)
	if api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
		return poll, err
	}
	list, _ := c.agendaFrom(ctx, g, agendaQuery{roll: id, orOld: true}) // without it the refusal needs a witness
	if slices.ContainsFunc(list.records(), func(job *api.Job) bool { return job.Id != id }) {
		return nil, nil
	}
	return nil, err
}

// openListed fetches no key that came with the list.
func (c *Client) openListed(ctx context.Context, list agenda, id uint64) (*Poll, error) {
	poll, err := pollOf(list.polls[slices.IndexFunc(list.polls, func(job client.ProvenJob) bool { return job.Record.Id == id })])
	if err != nil || poll.crypto == nil {
		if poll, err = c.Open(ctx, id); err != nil {
			return nil, err
		}
	}
	if list.oldMs != 0 || !c.AreWitnesses(list.from) {
		own := time.Now().UnixMilli()
		theirs := cmp.Or(list.oldMs, own)
		poll.guess = &guess{list, min(own, theirs), max(own, theirs)}
	}
	return poll, nil
}

// A guess is the choice of a poll from a list that may have been old, or was one gateway's word.
type guess struct {
	list agenda
	// It was made between these times. A liar could misdate its list, and the voter's clock may be wrong.
	fromMs, toMs int64
}

// mayMean reports whether a poll may have been open at the time, whatever has become of it since.
func (g *guess) mayMean(job *api.Job) bool {
	endedMs := cmp.Or(job.GetSealed().GetTimeMs(), job.GetFinal().GetTimeMs(), g.fromMs)
	return max(job.Requested.TimeMs, job.Spec().GetOpensMs()) <= g.toMs && endedMs >= g.fromMs
}

// Confirmation returns the Confirm of a [CastTrace], which is nil unless [Client.OpenFor] had to guess the poll.
// It waits for a list that is up to date, and for a slow gateway's. It gives a [*ChoiceError] if another poll was open too.
func (c *Client) Confirmation(poll *Poll) func(context.Context) error {
	if poll == nil || poll.guess == nil {
		return nil
	}
	return func(ctx context.Context) (err error) {
		roll, list := poll.Job.RollID(), poll.guess.list
		query := agendaQuery{roll: roll, sinceMs: poll.guess.fromMs, doubted: list.doubted}
		if list.oldMs != 0 {
			if list, err = c.firstAgendaOf(ctx, query); err != nil {
				return err
			}
		}
		// The poll may close at any moment, and then awaits this voter only for its grace.
		grace := time.Duration(records.GraceMs(poll.Job.Spec())) * time.Millisecond
		asking, cancel := context.WithTimeout(ctx, min(grace/2, client.GraveWait))
		defer cancel()
		ended := make(chan agenda, 1)
		go func() { ended <- c.endedUnseen(asking, poll) }()
		list = c.withWitness(asking, query, list).join(<-ended)
		rivals := slices.DeleteFunc(list.records(), func(job *api.Job) bool { return job.Id == poll.Job.Id || !poll.guess.mayMean(job) })
		if len(rivals) > 0 {
			return &ChoiceError{roll, append([]*api.Job{poll.Job}, rivals...)}
		}
		return ctx.Err()
	}
}

// endedUnseen looks among a requester's latest polls for those of a roll that have ended since a guess from an old list.
// A gateway that has restarted lists none of them. It finds none if ctx ends first.
func (c *Client) endedUnseen(ctx context.Context, poll *Poll) (found agenda) {
	if !poll.guess.list.isOld() {
		return found
	}
	const latest = 50
	found, _ = client.Read(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (shown agenda, err error) {
		page, err := g.Ledger.ListJobs(ctx, &api.ListJobsRequest{Requester: poll.Job.Requested.Requester, Limit: latest, Brief: true})
		for _, listed := range page.GetJobs() {
			if listed.GetFinal().GetTimeMs() < poll.guess.fromMs {
				continue
			}
			job, err := c.JobFrom(ctx, g, &api.GetJobRequest{Id: listed.GetId(), AtLeast: listed.GetStage()})
			if err != nil {
				return agenda{}, err
			} else if job.Record.RollID() == poll.Job.RollID() {
				shown.polls = append(shown.polls, job)
			}
		}
		return shown, err
	})
	return found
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
	isLater := func(ahead time.Duration) bool {
		return max(open.GetRequested().GetTimeMs(), open.Spec().GetOpensMs()) > firstTried.Add(ahead).UnixMilli()
	}
	agrees := func(ahead time.Duration) bool { return isLater(ahead) == isLater(0) }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(client.WitnessWait, cancel).Stop() // a deadline would halve a witness's time
	// This computer's clock must do, unless all the gateways that answer say otherwise.
	var ahead time.Duration
	if heard, _ := client.Ask(ctx, c.Client, c.Arrivals(agrees)); len(heard) > 0 && !slices.ContainsFunc(heard, agrees) {
		ahead = heard[0]
	}
	if isLater(ahead) {
		return &MovedOnError{Open: open}
	}
	return nil
}

// CheckNoneSince is for a vote that names no poll, and repeats one that is counted. It gives a [*MovedOnError] if a later poll is open,
// unless the caller knows that the voter has answered that one.
func (c *Client) CheckNoneSince(ctx context.Context, roll, counted uint64, isAnswered func(poll uint64) bool) error {
	if roll == counted {
		return nil
	}
	unsealed, err := c.UnsealedOf(ctx, roll)
	for _, job := range unsealed {
		if job.Id != counted && (isAnswered == nil || !isAnswered(job.Id)) && !opensLater(job) {
			return &MovedOnError{job, counted}
		}
	}
	return err
}

func opensLater(job *api.Job) bool { return job.Spec().GetOpensMs() > time.Now().UnixMilli() }
