package voting

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A ChoiceError says that a standing roll has no open poll, or several, or one that is part of an election.
type ChoiceError struct {
	Roll uint64
	// Open has their proved records.
	Open []*api.Job

	// list is the one that those came from, if they came from one. known has what was fetched for it.
	list  *agenda
	known *proofs
}

// DetailsPatience is how long a voter who has answers, and no ticket, may wait to hear which polls are an election's.
// It is none if the ledger seems to be out, unless a gateway has shown that it keeps an election's details.
func (e *ChoiceError) DetailsPatience() time.Duration {
	if e != nil && e.list != nil && e.list.isOld() && !e.list.hasContest {
		return 0
	}
	return 500 * time.Millisecond
}

func (e *ChoiceError) Error() string {
	if len(e.Open) == 0 {
		return fmt.Sprintf("roll %d has no open poll", e.Roll)
	}
	if len(e.Open) == 1 {
		return fmt.Sprintf("roll %d's open poll, %d, %q, is one contest of an election", e.Roll, e.Open[0].Id, e.Open[0].Spec().GetTitle())
	}
	var names []string
	for _, job := range e.Open {
		names = append(names, fmt.Sprintf("%d, %q", job.Id, job.Spec().GetTitle()))
	}
	if e.list != nil && e.list.forOthers > 0 {
		return fmt.Sprintf("roll %d has %d open polls, of which these admit this member: %s", e.Roll, len(e.Open)+e.list.forOthers, strings.Join(names, "; "))
	}
	return fmt.Sprintf("roll %d has %d open polls: %s", e.Roll, len(e.Open), strings.Join(names, "; "))
}

// OpenFor is [Client.OpenToVote] for the poll that a pass's holder must mean: that whose own roll
// it names, or else the only open one of its standing roll that admits it. Failing that it gives a [*ChoiceError].
//
// It needs no ledger, so the choice may be only a guess. Cast its ballots with [Client.Confirmation].
func (c *Client) OpenFor(ctx context.Context, pass client.Pass) (*Poll, error) {
	if pass.Roll == 0 {
		return c.OpenToVote(ctx, pass.RollID())
	}
	ctx, known, asked := rpc.ForVoter(ctx, pass.Roll), new(proofs), time.Now()
	poll, noPoll := c.open(ctx, pass.Roll, func(ctx context.Context, g *client.Gateway, _ uint64) (*Poll, error) {
		return c.pollUnlessRollFrom(ctx, g, agendaQuery{roll: pass.Roll, orOld: true, cell: &pass.Group, known: known})
	})
	if poll != nil || (noPoll != nil && api.ReasonOf(noPoll) != api.Reason_REASON_NOT_FOUND) {
		return poll, noPoll
	}
	choice, err := c.choiceFor(ctx, pass, known, asked)
	if err != nil {
		return nil, err
	}
	if open := choice.Open; len(open) == 1 {
		asking, cancel := context.WithTimeout(ctx, choice.DetailsPatience())
		defer cancel()
		if e, err := c.electionOf(asking, known, open[0]); e == nil && (err == nil || !choice.list.hasContest) {
			return c.openListed(ctx, *choice.list, pass, open[0].Id, err == nil)
		}
	}
	if len(choice.Open) == 0 && noPoll != nil {
		if _, err := c.RollLeaves(ctx, pass.Roll, 0, 0); err != nil {
			return nil, noPoll
		}
	}
	return nil, choice
}

// choiceFor lists the open polls that admit a pass. If there is none it lists the others, which will then say why it is refused.
func (c *Client) choiceFor(ctx context.Context, pass client.Pass, known *proofs, asked time.Time) (*ChoiceError, error) {
	query := agendaQuery{roll: pass.RollID(), orOld: true, cell: &pass.Group, known: known}
	list, err := c.agendaOf(ctx, query)
	if err == nil && len(list.polls) == 0 && list.forOthers > 0 && c.hasOtherVotes {
		if c.isDoubtful(list) {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no open poll of roll %d seems to admit this member, but the list may lack one", query.roll)
		}
		return nil, api.Refuse(api.Reason_REASON_INELIGIBLE, "no open poll of roll %d admits this member", query.roll)
	}
	if err == nil && len(list.polls) == 0 { // so there is no ticket to hurry for
		if query.orOld = false; list.oldMs != 0 {
			list, err = c.agendaOf(ctx, query)
		}
		if err == nil && len(list.polls) == 0 {
			list = c.withWitness(ctx, query, list)
		}
	}
	if err == nil && len(list.polls) == 0 && list.forOthers > 0 {
		query.cell = nil
		list, err = c.agendaOf(ctx, query)
		list.isOthers = true
	}
	if err != nil {
		return nil, err
	}
	list.asked = asked
	return &ChoiceError{pass.RollID(), begunOrAll(list.records()), &list, known}, nil
}

// pollUnlessRollFrom returns nil if the query's number is proved to be a standing roll's, by a poll that names it.
func (c *Client) pollUnlessRollFrom(ctx context.Context, g *client.Gateway, query agendaQuery) (*Poll, error) {
	poll, err := pollFrom(ctx, g, query.roll, c.JobToVoteFrom)
	if api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
		return poll, err
	}
	list, _ := c.agendaFrom(ctx, g, query) // without it the refusal needs a witness
	if slices.ContainsFunc(list.records(), func(job *api.Job) bool { return job.Id != query.roll }) {
		return nil, nil
	}
	return nil, err
}

// openListed fetches no key that came with the list. The poll is a guess unless it is known to stand alone.
func (c *Client) openListed(ctx context.Context, list agenda, pass client.Pass, id uint64, standsAlone bool) (*Poll, error) {
	poll, err := pollOf(list.polls[slices.IndexFunc(list.polls, func(job client.ProvenJob) bool { return job.Record.Id == id })])
	if err != nil || poll.crypto == nil || poll.IsProvisional {
		if poll, err = c.OpenToVote(ctx, id); err != nil {
			return nil, err
		}
	}
	if poll.standsAlone, poll.cell = standsAlone, &pass.Group; !standsAlone || c.isDoubtful(list) || c.lacksWitness(poll.Job, &list) {
		poll.guess = guessFrom(list)
	}
	return poll, nil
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
// Otherwise the poll becomes a guess as of that try, since the one that was meant may have ended meanwhile.
func (c *Client) CheckMeant(ctx context.Context, poll *Poll, firstTried time.Time) error {
	open := poll.Job
	if open.RollID() == open.GetId() {
		return nil
	}
	isLater, ahead := c.IsLater(rpc.ForVoter(ctx, open.RollID()), max(open.GetRequested().GetTimeMs(), open.Spec().GetOpensMs()), firstTried)
	if isLater {
		return &MovedOnError{Open: open}
	}
	g := cmp.Or(poll.guess, &guess{fromMs: math.MaxInt64, toMs: time.Now().Add(max(ahead, 0)).UnixMilli(), at: time.Now()})
	g.fromMs, g.fresh = min(g.fromMs, firstTried.Add(min(ahead, 0)).UnixMilli()), nil
	g.sought = max(g.sought, g.at.Sub(firstTried))
	poll.guess = g
	return nil
}

// CheckNoneSince is for a vote that names no poll, and repeats one that is counted. It gives a [*MovedOnError] if a later poll is open to the pass,
// unless the caller knows that the voter has answered that one.
func (c *Client) CheckNoneSince(ctx context.Context, pass client.Pass, counted uint64, isAnswered func(poll uint64) bool) error {
	if pass.RollID() == counted {
		return nil
	}
	unsealed, err := c.unsealed(ctx, agendaQuery{roll: pass.RollID(), cell: &pass.Group})
	for _, job := range unsealed {
		if job.Id != counted && (isAnswered == nil || !isAnswered(job.Id)) && !opensLater(job) {
			return &MovedOnError{job, counted}
		}
	}
	return err
}

func opensLater(job *api.Job) bool { return job.Spec().GetOpensMs() > time.Now().UnixMilli() }
