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
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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
//
// It needs no ledger, so the choice may be only a guess. Cast its ballots with [Client.Confirmation].
func (c *Client) OpenFor(ctx context.Context, pass Pass) (*Poll, error) {
	if pass.Roll == 0 {
		return c.Open(ctx, pass.RollID())
	}
	poll, noPoll := c.open(ctx, pass.Roll, c.pollUnlessRollFrom)
	if poll != nil || (noPoll != nil && api.ReasonOf(noPoll) != api.Reason_REASON_NOT_FOUND) {
		return poll, noPoll
	}
	list, err := c.agendaOf(ctx, &api.GetAgendaRequest{Roll: pass.Roll, OrOld: true})
	if err == nil && list.oldMs != 0 && len(list.polls) == 0 {
		list, err = c.agendaOf(ctx, &api.GetAgendaRequest{Roll: pass.Roll})
	}
	if err != nil {
		return nil, err
	}
	if len(list.polls) == 0 { // so there is no ticket to hurry for
		list = c.withWitness(ctx, pass.Roll, list, graveWait)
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
func (c *Client) pollUnlessRollFrom(ctx context.Context, g *gateway, id uint64) (*Poll, error) {
	poll, err := c.pollFrom(ctx, g, id)
	if api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
		return poll, err
	}
	list, _ := c.agendaFrom(ctx, g, &api.GetAgendaRequest{Roll: id, OrOld: true}) // without it the refusal needs a witness
	if slices.ContainsFunc(list.records(), func(job *api.Job) bool { return job.Id != id }) {
		return nil, nil
	}
	return nil, err
}

// openListed fetches no key that came with the list.
func (c *Client) openListed(ctx context.Context, list agenda, id uint64) (*Poll, error) {
	poll, err := pollOf(list.polls[slices.IndexFunc(list.polls, func(job provenJob) bool { return job.Record.Id == id })])
	if err != nil || poll.crypto == nil {
		if poll, err = c.Open(ctx, id); err != nil {
			return nil, err
		}
	}
	if list.oldMs != 0 || !c.witnesses.suffice(list.from, c.gateways) {
		// A liar could date its list before the poll that it hides.
		poll.guess = &guess{list, max(list.oldMs, time.Now().UnixMilli())}
	}
	return poll, nil
}

// A guess is the choice of a poll from a list that may have been old, or was one gateway's word.
type guess struct {
	list   agenda
	timeMs int64
}

// Confirmation returns the Confirm of a [CastTrace], which is nil unless [Client.OpenFor] had to guess the poll.
// It waits for a list that is up to date, and for a slow gateway's. It gives a [*ChoiceError] if another poll was open too.
func (c *Client) Confirmation(poll *Poll) func(context.Context) error {
	if poll == nil || poll.guess == nil {
		return nil
	}
	return func(ctx context.Context) (err error) {
		roll, list := poll.Job.RollID(), poll.guess.list
		if list.oldMs != 0 {
			if list, err = c.agendaOf(ctx, &api.GetAgendaRequest{Roll: roll}); err != nil {
				return err
			}
		}
		// The poll may close at any moment, and then awaits this voter only for its grace.
		grace := time.Duration(records.GraceMs(poll.Job.Spec())) * time.Millisecond
		list = c.withWitness(ctx, roll, list, min(grace/2, graveWait))
		rivals := slices.DeleteFunc(list.records(), func(job *api.Job) bool {
			return job.Id == poll.Job.Id || max(job.Requested.TimeMs, job.Spec().GetOpensMs()) > poll.guess.timeMs
		})
		if len(rivals) > 0 {
			return &ChoiceError{roll, append([]*api.Job{poll.Job}, rivals...)}
		}
		return ctx.Err()
	}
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
	defer time.AfterFunc(witnessWait, cancel).Stop() // a deadline would halve a witness's time
	// This computer's clock must do, unless all the gateways that answer say otherwise.
	var ahead time.Duration
	if heard, _ := ask(ctx, c, c.arrivals(agrees)); len(heard) > 0 && !slices.ContainsFunc(heard, agrees) {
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

// UnsealedOf returns the proved records of a roll's polls that have yet to be sealed, oldest first.
func (c *Client) UnsealedOf(ctx context.Context, roll uint64) ([]*api.Job, error) {
	list, err := c.agendaOf(ctx, &api.GetAgendaRequest{Roll: roll})
	if err != nil {
		return nil, err
	}
	return c.withWitness(ctx, roll, list, graveWait).records(), nil
}

// An agenda has a roll's unsealed polls, once for each gateway that has shown them.
type agenda struct {
	polls []provenJob
	// oldMs is the ledger's time if the list may be old, and otherwise zero.
	oldMs int64
	from  []*gateway
}

func (a agenda) records() (jobs []*api.Job) {
	for _, poll := range a.polls {
		jobs = append(jobs, poll.Record)
	}
	slices.SortFunc(jobs, func(a, b *api.Job) int { return cmp.Compare(a.Id, b.Id) })
	return slices.CompactFunc(jobs, func(a, b *api.Job) bool { return a.Id == b.Id })
}

// join leaves out an old list's polls if the other is fresh, since they may have ended. But that one then has no witness.
func (a agenda) join(b agenda) agenda {
	switch {
	case a.oldMs != 0 && b.oldMs == 0:
		a.polls = nil
	case a.oldMs == 0 && b.oldMs != 0:
		b.polls = nil
	}
	return agenda{slices.Concat(a.polls, b.polls), max(a.oldMs, b.oldMs), slices.Concat(a.from, b.from)}
}

// agendaOf joins two gateways' lists, since one could steer a vote to another poll by leaving the right one out.
// A voter may still lack a ticket, so it soon gives up on a slow gateway. [Client.withWitness] makes up for that.
func (c *Client) agendaOf(ctx context.Context, request *api.GetAgendaRequest) (agenda, error) {
	return ask(ctx, c, question[agenda]{
		first: rand.Uint64(),
		put:   func(ctx context.Context, g *gateway) (agenda, error) { return c.agendaFrom(ctx, g, request) },
		doubt: always[agenda],
		merge: agenda.join,
	})
}

// withWitness adds to one gateway's list the polls that a slower one can prove within a limit. It needs no ledger.
func (c *Client) withWitness(ctx context.Context, roll uint64, list agenda, limit time.Duration) agenda {
	if c.witnesses.suffice(list.from, c.gateways) {
		return list
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	// A witness's time need only do for one call. The proofs come after, if it has any to add.
	claims, _ := ask(ctx, c, ofTwo(func(ctx context.Context, g *gateway) ([]claim, error) {
		claimed, err := claimOf(ctx, g, &api.GetAgendaRequest{Roll: roll})
		return []claim{claimed}, err
	}, func(a, b []claim) []claim { return slices.Concat(a, b) }))
	for _, claimed := range claims {
		if slices.Contains(list.from, claimed.from) {
			continue // or it could use up the time
		}
		claimed.items = slices.DeleteFunc(claimed.items, func(item *api.GetAgendaResponse_Item) bool {
			return slices.ContainsFunc(list.polls, func(job provenJob) bool { return job.Record.Id == item.GetId() })
		})
		c.learning(ctx, claimed.from.url, func() error { // one that fails is no witness, and adds nothing
			more, err := c.proveClaim(ctx, roll, claimed)
			list = list.join(more)
			return err
		})
	}
	return list
}

// A claim is a gateway's list of a roll's unsealed polls, with no proof.
type claim struct {
	from  *gateway
	items []*api.GetAgendaResponse_Item
	oldMs int64
}

func claimOf(ctx context.Context, g *gateway, request *api.GetAgendaRequest) (claim, error) {
	claimed := claim{from: g}
	// A gateway that had to refuse would take it that a voter was shut out.
	list, err := g.ballots.GetAgenda(ctx, &api.GetAgendaRequest{Roll: request.Roll, OrOld: true})
	switch {
	case err != nil:
		return claim{}, err
	case list.Old && !request.OrOld:
		return claim{}, api.Refuse(api.Reason_REASON_UNAVAILABLE, "its list of polls may be out of date")
	case list.Old:
		claimed.oldMs = max(list.TimeMs, 1)
	}
	claimed.items = slices.DeleteFunc(list.Items, func(item *api.GetAgendaResponse_Item) bool { return item.GetStage() > api.Stage_STAGE_VOTING })
	if len(claimed.items) > mostOpenOfARoll {
		return claim{}, falseAnswer(errors.New("it lists more open polls than a roll can have"))
	}
	return claimed, nil
}

func (c *Client) agendaFrom(ctx context.Context, g *gateway, request *api.GetAgendaRequest) (agenda, error) {
	claimed, err := claimOf(ctx, g, request)
	if err != nil {
		return agenda{}, err
	}
	return c.proveClaim(ctx, request.Roll, claimed)
}

func (c *Client) proveClaim(ctx context.Context, roll uint64, claimed claim) (agenda, error) {
	shown := agenda{oldMs: claimed.oldMs, from: []*gateway{claimed.from}}
	for _, item := range claimed.items {
		// Asked for the key too, a gateway answers from its own copy.
		job, err := c.jobFrom(ctx, claimed.from, &api.GetJobRequest{Id: item.GetId(), WithKey: true, AtLeast: item.GetStage()})
		switch {
		case err != nil:
			return agenda{}, err
		case job.Record.RollID() != roll:
			return agenda{}, falseAnswer(fmt.Errorf("poll %d is not of roll %d", item.GetId(), roll))
		case job.Record.Stage <= api.Stage_STAGE_VOTING:
			shown.polls = append(shown.polls, job)
		}
	}
	return shown, nil
}
