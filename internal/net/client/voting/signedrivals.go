package voting

// No gateway can prove that its list of a roll's polls is whole. For a poll of edition 6 the replicas can, so
// its guess stands on their word and never on one gateway's (journal/bugs/liar-hides-a-voters-poll.md).

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var (
	// errNoWords is what a gateway of version 4.0 amounts to. A liar can pass for one.
	errNoWords = api.Refuse(api.Reason_REASON_NOT_FOUND, "it does not show the replicas' word on the roll's polls")
	// errFalseWords has the client look for a later era, whose replicas may have signed.
	errFalseWords = fmt.Errorf("%w: %w", api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replicas have not signed its list of polls"), era.ErrUnknown)
)

// lacksWitness reports whether the choice of a poll from a list, which may be nil, still needs the replicas' word.
func (c *Client) lacksWitness(job *api.Job, list *agenda) bool {
	return job.Edition >= genesis.SixthEdition && (list == nil || !c.AreTwo(list.from))
}

// signedRivalsOf is [Client.rivalsOf] by the replicas' word, which any one gateway can bring.
func (c *Client) signedRivalsOf(ctx context.Context, poll *Poll) ([]*api.Job, error) {
	return client.Ask(ctx, c.Client, client.Question[[]*api.Job]{
		First: rand.Uint64(), AskAll: true, Urgent: true,
		Put: func(ctx context.Context, g *client.Gateway) ([]*api.Job, error) {
			return c.signedRivalsFrom(ctx, g, poll)
		},
	})
}

func (c *Client) signedRivalsFrom(ctx context.Context, g *client.Gateway, poll *Poll) ([]*api.Job, error) {
	when := *poll.guess
	sinceMs := when.fromMs - questionsWay.Milliseconds() // so that a true clock needs no second question
	listed, made, err := c.signedPollsFrom(ctx, g, poll, sinceMs)
	if err != nil {
		return nil, err
	}
	// A fast clock would make no rival of a poll that has ended since. A slow one would make
	// rivals of those that had ended before, and none of those that had just opened.
	firstMs := made.soonestMs - when.sought.Milliseconds()
	isSlow := when.fresh != nil && firstMs > when.fromMs
	if isSlow {
		when.fromMs, when.toMs = firstMs, max(when.toMs, made.soonestMs)
	}
	if firstMs < sinceMs || ((isSlow || made.latestMs > when.toMs) && (listed.IsCutShort() || len(otherThan(poll, listed)) > 0)) {
		var again dating // which is closer, if the first question had to wait for the ledger
		if listed, again, err = c.signedPollsFrom(ctx, g, poll, min(when.fromMs, firstMs)); err != nil {
			return nil, err
		}
		firstMs = max(firstMs, again.soonestMs-when.sought.Milliseconds())
		when.toMs = max(when.toMs, min(made.latestMs, again.latestMs))
	}
	when.fromMs = min(when.fromMs, firstMs)
	if listed.IsCutShort() {
		return nil, errCutShort(when.fromMs)
	}
	others, err := c.proveClaim(ctx, agendaQuery{roll: poll.Job.RollID(), guessed: poll, cell: poll.cell}, claim{from: g, items: otherThan(poll, listed)})
	return slices.DeleteFunc(others.records(), func(job *api.Job) bool { return !when.mayMean(job) }), err
}

func otherThan(poll *Poll, listed records.RollPolls) (items []*agendaItem) {
	for _, job := range listed.Answer.Jobs {
		if !poll.isOnBallot(job.GetId()) {
			items = append(items, &agendaItem{Id: job.GetId()})
		}
	}
	return items
}

// A dating says when a guess was made, in the ledger's time. A gateway that holds a question or its answer can only widen it.
type dating struct{ soonestMs, latestMs int64 }

// questionsWay is taken off a guess's latest time, or a question's own travel would make a rival of a poll that opened just after it.
const questionsWay = time.Second

// signedPollsFrom returns the polls that admit a voter and have been unsealed since a time, and dates the guess by the replicas' words.
func (c *Client) signedPollsFrom(ctx context.Context, g *client.Gateway, poll *Poll, sinceMs int64) (listed records.RollPolls, _ dating, err error) {
	askedAfter := time.Since(poll.guess.at)
	listed.Question = &api.ListJobsRequest{Roll: poll.Job.RollID(), UnsealedSinceMs: max(sinceMs, 1), Cell: poll.cell, Challenge: client.NewChallenge(), Limit: 1, Brief: true}
	switch listed.Answer, err = g.Ledger.ListJobs(ctx, listed.Question); {
	case err != nil:
		return listed, dating{}, err
	case len(listed.Answer.Words) == 0:
		return listed, dating{}, errNoWords
	}
	present := c.Evidence().Era()
	listed.Era = present.ID
	signedMs, holds := listed.Holds(present.Network.Roster())
	if !holds {
		return listed, dating{}, errFalseWords
	}
	return listed, dating{signedMs - time.Since(poll.guess.at).Milliseconds(), signedMs - (askedAfter + questionsWay).Milliseconds()}, nil
}
